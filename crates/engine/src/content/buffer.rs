//! A sink in memory.

use std::{io, sync::Arc};

use parking_lot::Mutex;

use crate::Sink;

pub(crate) struct Buffer(Mutex<Vec<u8>>);

impl Buffer {
    pub fn new(size: u64) -> Arc<Self> {
        Arc::new(Self(Mutex::new(vec![0; size as usize])))
    }

    pub fn take(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock())
    }
}

impl Sink for Buffer {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut buffer = self.0.lock();
        let target = buffer.get_mut(offset as usize..offset as usize + bytes.len());
        target.ok_or(io::ErrorKind::WriteZero)?.copy_from_slice(bytes);
        Ok(())
    }
}
