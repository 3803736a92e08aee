//! Reads several sorted sources of changes as one.

use cranny_engine::DiskError;

/// A key with its value, or with `None` if it is removed.
pub(super) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// A place among changes that are in key order.
pub(super) trait Cursor {
    /// The key there, unless all have been read.
    fn key(&self) -> Option<&[u8]>;

    /// Its change. Only this reads a value that has a block to itself.
    fn change(&mut self) -> Result<Option<Change<'_>>, DiskError>;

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
    fn key(&self) -> Option<&[u8]> {
        self.current.map(|change| change.0)
    }

    fn change(&mut self) -> Result<Option<Change<'_>>, DiskError> {
        Ok(self.current)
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
    cursors.retain(|cursor| cursor.key().is_some());
    let first_with_least = |cursors: &[Box<dyn Cursor + '_>]| {
        let keys = cursors.iter().enumerate().filter_map(|(at, it)| Some((it.key()?, at)));
        keys.min().map(|(_, at)| at)
    };
    let mut key = Vec::new();
    while let Some(first) = first_with_least(&cursors)
        && let Some(least) = cursors[first].change()?
        && visit(least)?
    {
        least.0.clone_into(&mut key);
        for cursor in &mut cursors[first..] {
            if cursor.key() == Some(&key) {
                cursor.advance()?;
            }
        }
    }
    Ok(())
}
