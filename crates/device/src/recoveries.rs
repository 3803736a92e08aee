//! A recovery that is stopped may have enrolled an admin whose keys are gone. The next one revokes that.

use std::path::PathBuf;

use cranny_format::{SpaceId, card::trace_of};

use crate::{Care, Device, Error, Result, Session};

impl Device {
    /// Notes that a space's recovery begins. If earlier ones never ended, returns when the first of those began.
    pub fn begin_recovery(&self, space: SpaceId) -> Result<Option<u64>> {
        let (files, mark) = (self.home().files(), self.recovery_mark(space));
        let earlier = files.read(&mark).ok().and_then(|it| str::from_utf8(&it).ok()?.parse().ok());
        if earlier.is_none() {
            let now = self.options().runtime.wall().as_secs().to_string();
            files.replace(&mark, now.as_bytes(), Care::Lazy).map_err(Error::at(&mark))?;
        }
        Ok(earlier)
    }

    /// Revokes the other entries that the kit has given this device since `earlier_start`, and says
    /// whether there were any.
    pub fn end_recovery(&self, session: &Session, earlier_start: Option<u64>) -> Result<bool> {
        let (space, tag) = (&session.space, self.profile()?.tag);
        let mut left = space.devices();
        left.retain(|it| {
            it.profile.tag == tag && it.sponsor.is_none() && !it.revoked && it.id != space.device()
        });
        left.retain(|it| {
            let last_record = space.claimed_active_at(it.id).or(it.active_at);
            earlier_start.is_some_and(|start| last_record.is_none_or(|at| at >= start))
        });
        if !left.is_empty() {
            space.revoke(&Vec::from_iter(left.iter().map(|it| it.id)), None)?;
        }
        // Another recovery may have removed it.
        let _ = self.home().files().remove(&self.recovery_mark(space.id()));
        Ok(!left.is_empty())
    }

    fn recovery_mark(&self, space: SpaceId) -> PathBuf {
        self.home().dir().join(format!("recovering-{}", trace_of(space)))
    }
}
