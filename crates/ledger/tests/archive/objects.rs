//! Every kind of store keeps the same rules.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tutti_ledger::Archive;
use tutti_ledger::objects::{Bucket, Folder, MemoryObjects, Objects};

use crate::common::*;
use crate::rig::*;

async fn keeps_the_rules(objects: &dyn Objects) {
    assert!(objects.list("top/log", "").await.unwrap().is_empty());
    objects.make("top").await.unwrap();
    let won = try_join_all((0..16).map(|racer| objects.create("top/log/2", vec![racer].into()))).await.unwrap();
    let winners = Vec::from_iter((0..16).filter(|&racer| won[racer as usize]));
    assert_eq!(objects.get("top/log/2").await.unwrap(), Some(Bytes::from(winners)));
    for (path, object) in [("top/log/3", "old"), ("top/log/3", "new"), ("top/log/1", ""), ("top/logs/0", "")] {
        objects.put(path, object.into()).await.unwrap();
    }
    assert_eq!(objects.get("top/log/3").await.unwrap(), Some("new".into()));
    assert_eq!(objects.list("top/log", "").await.unwrap(), ["1", "2", "3"]);
    assert_eq!(objects.list("top/log", "1").await.unwrap(), ["2", "3"]);
    assert_eq!(objects.tops().await.unwrap(), ["top"]);
    for _ in 0..2 {
        objects.delete("top/log/3").await.unwrap();
    }
    assert_eq!(objects.get("top/log/3").await.unwrap(), None);
}

#[tokio::test]
async fn memory_and_a_bucket_keep_the_rules() {
    keeps_the_rules(&MemoryObjects::default()).await;
    keeps_the_rules(&Bucket::new(Arc::new(object_store::memory::InMemory::new()), "some/prefix".into())).await;
}

#[tokio::test]
async fn a_folder_keeps_the_rules_is_private_and_is_not_made_by_a_write() {
    let mount = tempfile::tempdir().unwrap();
    let root = mount.path().join("nested/archive");
    let folder = Folder::new(root.clone());
    assert!(folder.put("top/log/1", "".into()).await.is_err() && !root.exists());
    keeps_the_rules(&folder).await;
    assert!(folder.put("other/log/1", "".into()).await.is_err() && !root.join("other").exists());
    for path in ["", "top", "top/log", "top/log/1", "top/log/2"] {
        assert_eq!(root.join(path).metadata().unwrap().permissions().mode() & 0o077, 0, "{path}");
    }
    assert_eq!(root.join("top/partial").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_file_beside_an_archive_stops_no_start() {
    let (mount, site) = (tempfile::tempdir().unwrap(), Site::new(Kind::Lone));
    let start = async || {
        let archive = Archive::new(Arc::new(Folder::new(mount.path().into())), "ARCHIVE", lost, is_proof);
        begin(&site.without_archive().with_archive(archive)).await
    };
    save(&start().await, 1).await;
    let stray = |name| mount.path().join(name);
    std::fs::write(stray("ledger-backup"), "").unwrap();
    std::os::unix::fs::symlink("ledger-backup", stray("ledger-latest")).unwrap();
    std::os::unix::fs::symlink("deleted", stray("ledger-old")).unwrap();
    std::os::unix::fs::symlink("/dev/null", stray("ledger-log")).unwrap();
    let started = tokio::time::timeout(std::time::Duration::from_secs(60), start()).await;
    save(&started.expect("no term begins"), 2).await;
}
