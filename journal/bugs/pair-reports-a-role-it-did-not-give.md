# `pair` reported a role that it had not given

- **Found by:** the tester who played a newsroom, a model.
- **How it showed:** It said "It is no admin" of a device that stayed one.
- **Cause:** It described the role asked for, also in spaces that the device was in.
- **Fix:** It reads the device's role from those spaces, and says where that differs.
- **Cost:** None.
- **Tests:** `tests/cases/joining/pair-reports-a-role-it-did-not-give.py`.
