//! A file that the user has chosen to upload.

use std::{io, sync::Arc};

use cranny_engine::Source;
use js_sys::Uint8Array;
use send_wrapper::SendWrapper;
use web_sys::{Blob, FileReaderSync};

/// It is read a slice at a time, which only a worker can do without waiting.
pub struct Chosen(SendWrapper<Blob>);

impl Chosen {
    pub fn source(file: Blob) -> Arc<dyn Source> {
        Arc::new(Self(SendWrapper::new(file)))
    }
}

impl Source for Chosen {
    fn size(&self) -> u64 {
        self.0.size() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (start, end) = (offset as f64, (offset + buffer.len() as u64) as f64);
        let read = self.0.slice_with_f64_and_f64(start, end);
        let read = read.and_then(|slice| FileReaderSync::new()?.read_as_array_buffer(&slice));
        let bytes = read.ok().map(|bytes| Uint8Array::new(&bytes));
        let whole = bytes.filter(|bytes| bytes.length() as usize == buffer.len());
        whole.ok_or_else(|| io::Error::other("the file has changed, or is gone"))?.copy_to(buffer);
        Ok(())
    }
}
