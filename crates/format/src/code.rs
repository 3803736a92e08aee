//! Codes that people copy: invites, recovery kits and links.
//!
//! A code is `cranny-KIND-` and then base32 of `version | record | checksum`. Parsing forgives what
//! mail programs and paper do to text: letter case, line breaks, quoting marks and stray words.

use std::{fmt, str::FromStr, time::Duration};

use data_encoding::BASE32_NOPAD;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    DeviceId, FORMAT_VERSION, Format, FormatError, SpaceId, decode, encode,
    envelope::after_version,
    epoch::StoreSpec,
    keys::{Identity, Secret},
    limits::CODE_BYTES_MAX,
    link::Link,
    snapshot::WebLink,
};

const CHECKSUM_BYTES: usize = 5;
const LENGTH_BYTES: usize = 2;
const DAMAGED: FormatError = FormatError::Code("a character is wrong or missing");

/// Lets one device ask one sponsor for entry, once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// The space.
    pub space: SpaceId,
    /// Names and seals the request and the answer.
    pub secret: Secret,
    /// The device that must sign the welcome.
    pub sponsor: DeviceId,
    /// The home stores.
    pub homes: Vec<StoreSpec>,
    /// The space's shortest read lease.
    pub lease: Duration,
    /// When the sponsor stops honouring it, in seconds from 1970 by the sponsor's clock.
    pub expires: u64,
}

/// Restores a space with no device left, and outranks its admins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kit {
    /// The root of the kit's keys.
    pub secret: Secret,
    /// Where to start: the founding epoch, unless a later signpost is kept with the kit.
    pub signpost: Signpost,
}

/// Where a recovery kit finds a grant. It holds no key, so any admin can make a fresh one.
///
/// The kit follows grants from one admin to the next. A stolen admin can delete those that it
/// issued, and home stores and their credentials change. A later signpost starts beyond all that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signpost {
    /// The space.
    pub space: SpaceId,
    /// The issuer of the grant.
    pub issuer: Identity,
    /// Its rotation number.
    pub number: u32,
    /// The home stores at that time.
    pub homes: Vec<StoreSpec>,
}

impl Invite {
    /// Its code for a space of this format. A program that is too old for that refuses the code, and so
    /// leaves the invite unspent.
    pub fn code_for(&self, format: Format) -> String {
        write_code_for(format, "invite", self)
    }

    /// Whether it is for one person of an organisation. An invite has no field to spare, so its secret says.
    pub fn is_personal(&self) -> bool {
        Self::personal(&self.secret) == self.secret
    }

    /// A secret for such an invite. It keeps 192 bits of this one, and ends with their hash.
    pub fn personal(secret: &Secret) -> Secret {
        let mut bytes = *secret.expose();
        let (kept, mark) = bytes.split_at_mut(24);
        mark.copy_from_slice(&blake3::derive_key("cranny personal invite", kept)[..8]);
        Secret::from_bytes(bytes)
    }
}

impl Kit {
    /// Reads a kit from text, starting from the latest signpost in the text if there is one.
    pub fn read(text: &str) -> Result<Self, FormatError> {
        Self::read_all(text).map(|mut kits| kits.swap_remove(0))
    }

    /// The kit from the signpost that is likeliest to be the latest, then from each in the text, last
    /// first, and then from its own. So there are at least two, which may be equal.
    ///
    /// Numbers order only one admin's signposts, and begin again when a space is upgraded.
    pub fn read_all(text: &str) -> Result<Vec<Self>, FormatError> {
        let kit: Self = text.parse()?;
        let (letters, space) = (letters(text), kit.signpost.space);
        let signposts: Vec<_> = bodies("signpost", &letters)
            .map(|body| decode::<Signpost>(after_version(&body.ok_or(DAMAGED)?)?))
            .collect();
        // Earlier ones may be the command that printed it, or outdated.
        match signposts.last() {
            Some(Err(_)) => return Err(FormatError::Code("its last signpost is damaged")),
            Some(Ok(last)) if last.space != space => {
                return Err(FormatError::Code("its signpost belongs to another space"));
            }
            _ => {}
        }
        let own = Vec::from_iter(signposts.into_iter().flatten().filter(|it| it.space == space));
        let last = own.last().unwrap_or(&kit.signpost);
        let alike = own.iter().filter(|it| it.issuer == last.issuer);
        let highest = alike.max_by_key(|it| it.number).unwrap_or(last);
        let all = [highest].into_iter().chain(own.iter().rev()).chain([&kit.signpost]);
        Ok(all.map(|it| Self { signpost: it.clone(), ..kit.clone() }).collect())
    }
}

/// Writes a record as a code of the given kind.
pub fn write_code(kind: &str, record: &impl Serialize) -> String {
    write_code_for(Format::Two, kind, record)
}

/// [`write_code`], so that a program refuses it if it is too old for a space of this format.
pub fn write_code_for(format: Format, kind: &str, record: &impl Serialize) -> String {
    let version = if format > Format::Two { format as u8 } else { FORMAT_VERSION };
    let body = encode(&(version, record));
    let length = u16::try_from(body.len()).unwrap_or(u16::MAX).to_be_bytes();
    let bytes = [&length[..], &body, &checksum(kind, &body)].concat();
    format!("cranny-{kind}-{}", BASE32_NOPAD.encode(&bytes).to_ascii_lowercase())
}

/// Finds the one code of the given kind in text, and parses it.
pub fn read_code<T: DeserializeOwned>(kind: &str, text: &str) -> Result<T, FormatError> {
    if text.len() > CODE_BYTES_MAX {
        return Err(FormatError::TooLarge);
    }
    if !mentions_code(kind, text) {
        return Err(FormatError::Code("it does not start as such a code does"));
    }
    let letters = letters(text);
    let mut bodies = bodies(kind, &letters).flatten();
    let body = bodies.next().ok_or(DAMAGED)?;
    // Taking the first could put a folder's files into the wrong space.
    if bodies.any(|other| other != body) {
        return Err(FormatError::Code("the text holds several, so keep only the one you mean"));
    }
    let formats = Format::Three as u8..=Format::LATEST as u8;
    match body.split_first().filter(|(version, _)| formats.contains(version)) {
        Some((_, record)) => decode(record),
        None => decode(after_version(&body)?),
    }
}

/// Whether text holds the start of a code of the given kind.
pub fn mentions_code(kind: &str, text: &str) -> bool {
    letters(text).contains(&prefix(kind))
}

/// What follows each start of a code, unless it is damaged.
fn bodies(kind: &str, letters: &str) -> impl Iterator<Item = Option<Vec<u8>>> {
    let prefix = prefix(kind);
    let starts: Vec<_> = letters.match_indices(&prefix).map(|(at, _)| at + prefix.len()).collect();
    starts.into_iter().map(move |at| checked_body(kind, &letters[at..]))
}

fn prefix(kind: &str) -> String {
    format!("CRANNY{}", kind.to_ascii_uppercase())
}

/// The capitals and digits of a text, with nothing between them.
fn letters(text: &str) -> String {
    let mend = |letter: char| match letter.to_ascii_uppercase() {
        // Base32 has no such digits, so they are misread letters.
        '0' => 'O',
        '1' => 'L',
        '8' => 'B',
        other => other,
    };
    text.chars().filter(char::is_ascii_alphanumeric).map(mend).collect()
}

/// Reads a length, that many bytes and their checksum from the start of `letters`.
fn checked_body(kind: &str, letters: &str) -> Option<Vec<u8>> {
    let start = BASE32_NOPAD.decode(letters.get(..8)?.as_bytes()).ok()?;
    let length = usize::from(u16::from_be_bytes([start[0], start[1]]));
    let letters = letters.get(..BASE32_NOPAD.encode_len(LENGTH_BYTES + length + CHECKSUM_BYTES))?;
    let bytes = BASE32_NOPAD.decode(letters.as_bytes()).ok()?;
    let (body, sum) = bytes[LENGTH_BYTES..].split_at(length);
    (sum == checksum(kind, body)).then(|| body.to_vec())
}

fn checksum(kind: &str, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::hash(&encode(&(kind, body)));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

macro_rules! code {
    ($record:ty, $kind:literal) => {
        impl fmt::Display for $record {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&write_code($kind, self))
            }
        }

        impl FromStr for $record {
            type Err = FormatError;

            fn from_str(text: &str) -> Result<Self, FormatError> {
                read_code($kind, text)
            }
        }
    };
}

code!(Invite, "invite");
code!(Kit, "kit");
code!(Signpost, "signpost");
code!(Link, "link");
code!(WebLink, "web");

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::keys::DeviceKeys;

    #[test]
    fn a_kit_starts_from_its_latest_signpost_in_whatever_order_they_were_saved() {
        let mut rng = StdRng::seed_from_u64(0);
        let (space, issuer) =
            (SpaceId::random(&mut rng), DeviceKeys::new(Secret::random(&mut rng)).identity());
        let signpost = |number| Signpost { space, issuer, number, homes: Vec::new() };
        let kit = Kit { secret: Secret::random(&mut rng), signpost: signpost(0) };
        let read = |rest: String| Kit::read(&format!("{kit}\n$ cranny signpost news\n{rest}"));
        let (old, new) = (signpost(1), signpost(2));
        assert_eq!(read(format!("{new}\n{old}")).unwrap().signpost, new);
        assert_eq!(read(format!("{old}\n{new}")).unwrap().signpost, new);
        let others =
            Signpost { issuer: DeviceKeys::new(kit.secret.clone()).identity(), ..signpost(1) };
        assert_eq!(read(format!("{new}\n{others}")).unwrap().signpost, others);
        let cut = read(format!("{old}\n{}", &new.to_string()[..40]));
        assert!(cut.unwrap_err().to_string().contains("signpost is damaged"));
    }
}
