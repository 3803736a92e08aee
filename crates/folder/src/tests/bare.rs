//! A folder with no directory.

use super::*;
use crate::Error;

#[test]
fn it_syncs_names_and_refuses_to_fetch() {
    with_two(async |a, b| {
        a.write("tip.txt", "Meet at noon.");
        a.sync().await;
        let root = b.place.path().join("name");
        b.folder = Folder::without_directory(b.space().clone(), &root);
        assert!(b.sync().await.is_in_sync());
        let tip = path("tip.txt");
        assert_eq!(b.history(&tip, false).await.unwrap().len(), 1);
        let refusal = Error::Invalid("this device keeps no folders".into());
        assert_eq!(b.get(&tip).await, Err(refusal.clone()));
        assert_eq!(b.follow(None).await, Err(refusal));
        assert!(!b.holds(&tip).unwrap() && !root.exists());
    });
}
