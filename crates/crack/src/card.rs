//! What a thief does with a card, and against one.

use bytes::Bytes;
use cranny_engine::{Connector, Traffic};
use cranny_format::{
    Name,
    card::{Alarm, Card, Cursor, Record, Sheet, Stub},
    encode,
    epoch::StoreSpec,
    keys::{ContentKey, Secret},
    limits::RECORD_BYTES_MAX,
    pickup::{Anchor, Share},
};
use futures::future::join_all;

use crate::Loot;

/// How many names past the last known one are tried.
const NAMES_AHEAD: u32 = 16;

/// Loot for each space, from a card alone. Any 32 bytes of it or of its log are tried on each pickup.
pub async fn loot_of_card(card: &Card, connector: &dyn Connector) -> Vec<Loot> {
    let (mut cursor, mut text, mut sheets) = (card.log(), encode(card), Vec::<Box<Sheet>>::new());
    loop {
        let place = cursor.advance();
        let copies = fetch(&card.stores, place.name, connector).await;
        let Some(record) = copies.into_iter().find_map(|it| place.open::<Record>(it).ok()) else {
            break;
        };
        text.extend(encode(&record));
        if let Record::Fork(keys) = &record {
            cursor = Cursor::fork(cursor.position - 1, &card.keys().pair(keys));
        } else if let Record::Sheet(sheet) = record {
            sheets.retain(|earlier| earlier.device != sheet.device);
            sheets.push(sheet);
        }
    }
    let mut loot = Vec::new();
    for sheet in sheets {
        let Sheet { space, present: ticket, stores: homes, .. } = *sheet;
        let shares = fetch(&homes, ticket.share_name(0), connector).await;
        let opens = |key: &Secret| {
            shares.iter().any(|it| ticket.share(0, key).open::<Share>(it.clone()).is_ok())
        };
        let mut guesses = text.array_windows().map(|bytes| Secret::from_bytes(*bytes));
        let unwrap_key = guesses.find(opens).unwrap_or(card.secret.clone());
        loot.push(Loot::new(Anchor {
            space,
            unwrap_key,
            ticket,
            homes,
            joining: None,
            unsent: None,
        }));
    }
    loot
}

/// Deletes all of a card's objects that its device's disk and live keys can name.
pub async fn spoil_card(stub: &Stub, loot: &[Loot], connector: &dyn Connector) {
    let mut cursor = stub.next.clone();
    let chain = cursor.position - cursor.count();
    let receipts = (0..cursor.count() + u64::from(NAMES_AHEAD)).flat_map(|at| [at, chain + at]);
    let receipts = receipts.map(|at| stub.tie.receipt(at));
    let own = (0..NAMES_AHEAD).map(|_| cursor.advance()).chain(receipts).chain([stub.tie.notice()]);
    erase(&stub.stores, own.map(|place| place.name).collect(), connector).await;
    for loot in loot {
        let alarm = loot.content_key.clone().map(|key| Alarm::of(&ContentKey(key)).place().name);
        let mut names = Vec::from_iter(alarm);
        if let Some(pair) = loot.device_keys().map(|keys| keys.pair(&stub.card)) {
            names.extend(
                (0..NAMES_AHEAD).map(|number| pair.trail(&loot.anchor.ticket, number).name),
            );
        }
        erase(&loot.stores, names, connector).await;
    }
}

async fn fetch(stores: &[StoreSpec], name: Name, connector: &dyn Connector) -> Vec<Bytes> {
    let clients = Vec::from_iter(stores.iter().map(|store| connector.connect(store)));
    let gets =
        Vec::from_iter(clients.iter().map(|it| it.get(name, RECORD_BYTES_MAX, Traffic::Control)));
    join_all(gets).await.into_iter().flatten().flatten().collect()
}

async fn erase(stores: &[StoreSpec], names: Vec<Name>, connector: &dyn Connector) {
    for store in stores {
        let client = connector.connect(store);
        join_all(Vec::from_iter(names.iter().map(|name| client.delete(*name, Traffic::Control))))
            .await;
    }
}
