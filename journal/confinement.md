# How every command and route is held to the budget

**Problem.** Guards were added one by one, and [the newest work](bugs/commands-and-routes-outside-the-guard.md) had none.

| Option | Verdict |
|---|---|
| Put each whole request into the line of readers | Not built. The line repeats work, which a write must not be. A probe would wait behind a download, and a waiting sweep would hold the front for hours. |
| Replace the lines by one guard that stops all requests | Not built. Writes that fit one by one would stop each other again and again, and no refusal could be final. |
| **A confinement around each whole command and request, with the lines inside it** | Kept |

A confinement calls its work once, makes nobody wait, and does nothing while another guard has work. A command is stopped
at four fifths of the budget, or at the whole if it runs nodes itself. A request is stopped at the whole, but only once a
quarter has been added since it came, so a full replica still answers. It gets 503, since the memory may be another's.
Only the lines give 409, and only while no other request holds a body. The nodes' own traffic is not confined.

The frame of the commands and the router apply it. A command that lasts, such as `watch`, says so in the table of
commands and confines each round. A command that ignores its context is left behind after half a second, or 1.5 s if it
talks to a journal. One that must show a result or stop other programs gets 5 s. None is waited for while it grows.

**What failed.**

- A guard needs a collection or two to act. A zone of 100 MB had taken 273 MiB by then, so a file's size is asked first.
- A backup under a budget of 16 KiB was refused for the program's own memory. The first 12 MiB are now spared.
- The console's ranking was stopped although it fitted. It was encoded whole to be weighed, which nobody had noticed.
- A `watch --once` that was stopped within its captures printed "no departure" for the rest, and a command that was left
  behind printed no error under `--json`. The old guard had dropped the result and kept the streams. Both are as before.
- The test that kills a tool after each change on disk traced only the main thread, on which a command no longer runs. It
  now follows every thread, and so also kills at the changes of the tool's own nodes.

**Cost.** A rehearsal of the example took a median of 4.58 s against 4.52 s, within the spread of three runs on 32 cores.

**What is left.** With 64 MiB, a command has mapped 70 to 130 MiB by the time that it is stopped. A request cannot be left
behind, so code that ignores its context must ask for room first. A request that never fits and has no line gets 503.

The two tests give each command and request one thread and bound its processor time, so a busy machine cannot fail them.
