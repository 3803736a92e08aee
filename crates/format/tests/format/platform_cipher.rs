//! A platform's cipher that fails costs only time.

use std::{
    future::ready,
    pin::pin,
    task::{Context, Poll, Waker},
};

use cranny_format::{
    FormatError, StoreId,
    document::UploadId,
    envelope::{Attempt, Cipher},
    epoch::Stratum,
    keys::Secret,
    layout::{Layout, SHARDED_SHIFT_MIN},
};

use crate::samples::*;

struct Failing;

impl Cipher for Failing {
    fn seal<'a>(&self, _: &'a Secret, _: &'a mut [u8]) -> Attempt<'a> {
        Box::pin(ready(false))
    }

    fn open<'a>(&self, _: &'a Secret, _: &'a mut [u8]) -> Attempt<'a> {
        Box::pin(ready(false))
    }
}

fn at_once<T>(work: impl Future<Output = T>) -> T {
    match pin!(work).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => panic!("it has waited"),
    }
}

#[test]
fn copies_and_shards_are_sealed_opened_and_refused_as_without_it() {
    for stores in [3, 8] {
        let stores = (0..stores).map(|index| StoreId([index; 4])).collect();
        let upload = UploadId { shift: SHARDED_SHIFT_MIN, ..UPLOAD };
        let layout = Layout::new(&Stratum { stores, ..epoch().stratum }, upload.blob(0));
        let (plain, ranks) = (&TEXT[..32], [2, 0, 1]);
        let pieces = at_once(layout.seal_with(&Failing, plain, &ranks, &mut rng()));
        assert_eq!(pieces, layout.seal(plain, &ranks, &mut rng()));
        for (rank, sealed) in pieces {
            let open = |sealed| at_once(layout.open_with(&Failing, rank, sealed));
            assert_eq!(open(sealed.clone()), Ok(layout.open(rank, sealed.clone()).unwrap()));
            assert_eq!(open(sealed.slice(..sealed.len() - 1)), Err(FormatError::Forged));
        }
    }
}
