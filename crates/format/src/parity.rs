//! What stands in for a pickup share that a home store has lost.
//!
//! Only the device can open its shares, and it may be off for months. But an admin can read them
//! sealed, and their exclusive or is as good as the lost one: it opens nothing alone, and with either
//! of the others it gives both. It lies under the lost share's name, so a cut-off deletes it.
//!
//! A put that lands after that deletion must not undo it. So the parity is itself sealed, under a key
//! that is drawn for this one put, and that is stored beside it only once the put is known to have
//! come in time.

use bytes::Bytes;
use rand::CryptoRng;

use crate::{
    FormatError,
    envelope::{Place, sealed_size},
    keys::Secret,
    pickup::{Share, Ticket},
};

/// A share is a secret, its number and its length.
const SHARE_BYTES_MAX: usize = 34;

/// A sealed share, or the exclusive or of some.
#[derive(Clone, PartialEq, Eq)]
pub struct Piece(pub Bytes);

/// The two objects that replace one lost share.
pub struct Parity {
    /// What goes under the share's name.
    pub sealed: Bytes,
    /// What goes at [`Ticket::parity_key`].
    pub key: Bytes,
}

impl Piece {
    /// What a store holds under a share's name, unless it is too long to be a share.
    pub fn of_share(stored: &Bytes) -> Option<Self> {
        (stored.len() == sealed_size(SHARE_BYTES_MAX)).then(|| Self(stored.clone()))
    }

    /// The exclusive or of these pieces, if there are any and all have one length.
    pub fn sum(pieces: &[Self]) -> Option<Self> {
        let (first, rest) = pieces.split_first()?;
        let mut sum = first.0.to_vec();
        for piece in rest {
            (piece.0.len() == sum.len()).then_some(())?;
            sum.iter_mut().zip(&piece.0).for_each(|(sum, byte)| *sum ^= byte);
        }
        Some(Self(sum.into()))
    }

    /// Seals it for the home store at `index` in a ticket.
    pub fn seal(&self, ticket: &Ticket, index: usize, rng: &mut impl CryptoRng) -> Parity {
        let key = Secret::random(rng);
        Parity {
            key: ticket.parity_key().seal(&key, rng),
            sealed: Place::new(ticket.share_name(index), key).seal_bytes(&self.0, rng),
        }
    }
}

impl Parity {
    /// Reverses [`Piece::seal`].
    pub fn open(self, ticket: &Ticket, index: usize) -> Result<Piece, FormatError> {
        let key = ticket.parity_key().open(self.key)?;
        Place::new(ticket.share_name(index), key).open_bytes(self.sealed).map(Piece)
    }
}

impl Ticket {
    /// The distinct shares that the pieces of one or two stores give.
    pub fn open_shares(&self, pieces: &[Piece], unwrap_key: &Secret) -> Vec<Share> {
        let sum = Piece::sum(pieces);
        let open = |index| {
            let place = self.share(index, unwrap_key);
            pieces.iter().chain(&sum).find_map(|piece| place.open(piece.0.clone()).ok())
        };
        (0..self.homes.len()).filter_map(open).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::StoreId;

    #[test]
    fn a_parity_opens_nothing_alone_and_the_pickup_with_either_share() {
        let rng = &mut StdRng::seed_from_u64(1);
        let [seed, root, unwrap_key] = [(); 3].map(|()| Secret::random(rng));
        let homes = Vec::from_iter((0..3).map(|id| StoreId([id; 4])));
        let ticket = Ticket { seed, homes, lease: Duration::ZERO };
        let shares = Share::split(&root, 3, rng);
        let sealed = [1, 2].map(|at| Piece(ticket.share(at, &unwrap_key).seal(&shares[at], rng)));
        let [first, second] = [(); 2].map(|()| Piece::sum(&sealed).unwrap().seal(&ticket, 0, rng));
        assert!(
            Piece::of_share(&sealed[0].0).is_some() && Piece::of_share(&first.sealed).is_none()
        );
        let mixed = Parity { sealed: second.sealed, key: first.key.clone() };
        assert!(mixed.open(&ticket, 0).is_err(), "one put's key opens no other put");

        let parity = first.open(&ticket, 0).unwrap();
        assert!(ticket.open_shares(std::slice::from_ref(&parity), &unwrap_key).is_empty());
        for share in sealed {
            let opened = ticket.open_shares(&[parity.clone(), share], &unwrap_key);
            assert_eq!(Share::combine(&opened, 3), Ok(root.clone()));
        }
    }
}
