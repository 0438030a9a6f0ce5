# A folder that was being replaced could be cleared away as an abandoned draft

Found by: the developer, while fixing the memory of readers.

**How it showed.** Only in its test: a folder that should have been put back lost all 500 of its items.

**Cause.** `--force` moves the old folder aside under a draft's name, and puts it back if somebody has written into it
meanwhile. It held no lock, so another command that wrote into the same parent took it for the remains of a crash.

**Fix.** The folder waits inside a new draft, which is locked like any other. A first test, through the public calls,
never hit the moment. A first fix locked the folder itself, without waiting, and assumed that a failure meant a file
system without locks. Its test failed once in CI: the other command can still hold that lock from an earlier look.

**Test.** `TestAFolderThatIsSetAsideIsNotTakenForAbandoned`.

**Cost.** None.
