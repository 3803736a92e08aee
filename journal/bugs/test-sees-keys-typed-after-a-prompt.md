# test-sees-keys-typed-after-a-prompt

**Found by.** CI, twice under load. It is a fault of a test.

**How it showed.** `a_passphrase_is_never_shown…` failed at its last assertion, which did not say which half.

**Cause.** Inferred, and not reproduced at will: the kernel hands keys that are written to a pseudo-terminal on in its own time. If the
signal ends the prompt first, they are echoed, which no program can prevent.

**Fix.** The test polls the terminal, which hands them on, before it sends the signal. Its assertions are the same, and now apart.

**Cost.** None.

**Tests.** `terminal::a_passphrase_is_never_shown_and_echo_comes_back_however_its_prompt_ends`.
