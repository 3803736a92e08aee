//! Reads several sorted sources of changes as one.

use cranny_engine::DiskError;

/// A key with its value, or with `None` if it is removed.
pub(super) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// A place among changes that are in key order.
pub(super) trait Cursor {
    /// The change there, unless all have been read.
    fn current(&self) -> Option<Change<'_>>;

    /// Steps past that change.
    fn advance(&mut self) -> Result<(), DiskError>;
}

/// A cursor over changes in memory.
pub(super) struct Changes<'a, I> {
    current: Option<Change<'a>>,
    rest: I,
}

impl<'a, I: Iterator<Item = Change<'a>>> Changes<'a, I> {
    pub(super) fn new(mut rest: I) -> Self {
        Self { current: rest.next(), rest }
    }
}

impl<'a, I: Iterator<Item = Change<'a>>> Cursor for Changes<'a, I> {
    fn current(&self) -> Option<Change<'_>> {
        self.current
    }

    fn advance(&mut self) -> Result<(), DiskError> {
        self.current = self.rest.next();
        Ok(())
    }
}

/// Visits each key in order, as the first cursor that has it does, for as long as `visit` wants more.
pub(super) fn merge(
    mut cursors: Vec<Box<dyn Cursor + '_>>,
    mut visit: impl FnMut(Change) -> Result<bool, DiskError>,
) -> Result<(), DiskError> {
    cursors.retain(|cursor| cursor.current().is_some());
    let mut key = Vec::new();
    while let Some(least) = cursors.iter().filter_map(|it| it.current()).min_by_key(|it| it.0)
        && visit(least)?
    {
        least.0.clone_into(&mut key);
        for cursor in &mut cursors {
            if cursor.current().is_some_and(|change| change.0 == key) {
                cursor.advance()?;
            }
        }
    }
    Ok(())
}
