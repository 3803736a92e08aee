//! Making remarks, and reading those of all devices.

use cranny_format::{manifest::Fact, remark::Remark};

use crate::{Result, Said, Space};

impl Space {
    /// Tells every device something, and returns once that is saved. It needs format 3.
    pub async fn remark(&self, remark: &impl Remark) -> Result<()> {
        self.publish(vec![Fact::remark(remark)]).await
    }

    /// The kept remarks of one kind that this device has read.
    pub fn remarks<T: Remark>(&self) -> Vec<Said<T>> {
        self.with(|state| state.remarks.all().collect())
    }

    /// When a remark was first seen, by this device or by whoever archived it. Its author cannot choose that.
    pub fn remark_seen_at<T: Remark>(&self, said: &Said<T>) -> u64 {
        self.with(|state| state.remarks.seen_at(said))
    }

    /// The kept remarks on one subject.
    pub fn remarks_about<T: Remark>(&self, subject: &T::Subject) -> Vec<Said<T>> {
        self.with(|state| state.remarks.about(subject).collect())
    }
}
