# The page's editor dropped text after an early close

**Found by.** A model that tested the browser's device.

**How it showed.** Its user pressed Save, and closed the editor before the save had ended. The tray went on saying that the edit was not saved. After "Go on editing",
whatever was typed went with the dialog, and the tab did not warn of closing.

**Cause.** The editor noted once and for all that it had been saved, while the slip that could open it again stayed.

**Options.** The saved text and version could become the editor's new original. But nothing can be typed during a save, so such a slip never holds anything that is not saved.

**Fix.** The save removes the slip. It costs nothing.

**Test.** `crates/web/tests/screens/outcomes.test.js`: "an edit whose editor is closed while it is being saved…".
