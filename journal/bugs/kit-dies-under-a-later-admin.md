# Nobody put back the grants of a demoted admin or of the kit

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** after a handover, the stores got new disks one at a time, and each repair succeeded. The kit
  then found nothing, and a sleeping device saved under old keys, unseen.
- **Cause:** only its issuer and its recipient can name a grant, and an issuer checked its own only while an admin.
- **Fix:** a demoted admin goes on copying its grants between the stores, and `check` names it. An admin that
  repairs or refills asks for a signpost, once for each such issuer, so that the kit starts past them.
- **Cost:** one change of keys and one signpost at the first repair after a handover or a recovery.
- **Not covered:** a sleeper whose grant is lost from every store after its issuer's demotion.
- **Tests:** the cases `kit-dies-under-a-later-admin` and `handover-leaves-sleeper-saving-unseen`.
