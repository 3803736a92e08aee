# A mount armed a colleague's hooks, and disarmed them for her

**Found by.** The tester of the mount, a model.

**How it showed.** Her hook could run after `restore` or `undo`, and her settings opened in the trash. Renaming her folder saved her hooks without the right to
run.

**Cause.** Whatever this device had signed counted as its own. Only files without a body were vetted. A node had only the narrowed mode.

**Fix.** A node has the saved mode, and is narrowed when it is shown. It is not narrowed if a program here gave those bytes that mode under that name. A body
that was only copied is vetted as its version would be.

**Cost.** A hook that is written in the folder beside a mount needs one `chmod` in the mount.

**Tests.** [`restored-hook-can-run-in-a-mount`](../../tests/cases/mount/restored-hook-can-run-in-a-mount.py),
[`renamed-folder-in-mount-disarms-colleagues-hooks`](../../tests/cases/mount/renamed-folder-in-mount-disarms-colleagues-hooks.py).
