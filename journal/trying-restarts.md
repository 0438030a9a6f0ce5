# Trying to break the cheaper restarts

[Vouching let founders fork](bugs/vouching-let-founders-fork.md), and is reverted.
