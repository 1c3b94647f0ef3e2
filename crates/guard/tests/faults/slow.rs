//! A ledger that is slow, but works.

use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tutti_ledger::credentials::Identity;
use tutti_ledger::etcd::Address;
use tutti_ledger::etcd::messages::{Range, Status};
use tutti_ledger::store::{EtcdStore, Store, StoreError, Transaction};

use crate::bits::make_leader;
use crate::rig::{Rig, send_signal, signal, until};

const WRITES_IN_A_ROW: usize = 3;

/// A store that gets each answer late.
pub async fn slow_store(rig: &Rig, delay: Duration) -> EtcdStore {
    let members = join_all(rig.cluster.members.iter().map(|member| answering_late(member, delay))).await;
    EtcdStore::new(&members, &Identity::load(rig.dir.path()).unwrap()).unwrap()
}

/// Another address for a member, through which all that it says comes late.
async fn answering_late(member: &Address, delay: Duration) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let late = Address { host: "127.0.0.1".into(), client_port: listener.local_addr().unwrap().port(), ..*member };
    let member = (member.host.clone(), member.client_port);
    tokio::spawn(async move {
        loop {
            tokio::spawn(relay(listener.accept().await.unwrap().0, member.clone(), delay));
        }
    });
    late
}

async fn relay(mut caller: TcpStream, member: (String, u16), delay: Duration) -> std::io::Result<()> {
    let mut member = TcpStream::connect(member).await?;
    caller.set_nodelay(true)?;
    member.set_nodelay(true)?;
    let ((mut from_caller, mut to_caller), (mut from_member, mut to_member)) = (caller.split(), member.split());
    let (sender, mut held) = tokio::sync::mpsc::unbounded_channel();
    let hold = async {
        let mut bytes = Vec::new();
        while from_member.read_buf(&mut bytes).await? > 0 {
            let _ = sender.send((sleep(delay), std::mem::take(&mut bytes)));
        }
        Ok(())
    };
    let release = async {
        while let Some((delay, bytes)) = held.recv().await {
            delay.await;
            to_caller.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = copy(&mut from_caller, &mut to_member) => ended.map(drop),
        ended = hold => ended,
        ended = release => ended,
    }
}

/// etcd counts each copy of a write in the entry's version.
pub async fn copies_of_a_write(rig: &Rig, store: &EtcdStore, key: &str) -> Option<i64> {
    store.commit(Transaction::default().put(key, "slow".into())).await.ok()?;
    let range = Range { key: key.to_owned().into(), ..Range::default() };
    Some(rig.etcd(0).call(range, Duration::from_secs(10)).await.ok()?.kvs.first()?.version)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_ledger_is_not_sent_every_call_several_times() {
    is_sent_each_call_once(Duration::from_millis(250)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_takes_over_half_a_second_is_sent_each_call_once() {
    is_sent_each_call_once(Duration::from_millis(650)).await;
}

async fn is_sent_each_call_once(delay: Duration) {
    let rig = Rig::running().await;
    let store = slow_store(&rig, delay).await;
    // The first writes show how slow it is. On a busy machine, a later one may rightly be late enough for a copy.
    let mut copies = Vec::new();
    until("writes in a row are each sent once", async || {
        copies.push(copies_of_a_write(&rig, &store, &format!("TEST/{}", copies.len())).await);
        copies.ends_with(&[Some(1); WRITES_IN_A_ROW])
    })
    .await;
}

/// Any other error would end the leader's term, and nobody can take the seat of a store that is over its quota.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_ledger_that_is_over_its_quota_says_that_it_is_full() {
    let mut rig = Rig::on_loopback();
    rig.set_hard_quota(16, "");
    let rig = rig.found().await;
    let (quick, mut filled) = (crate::bits::store(&rig), 0);
    // Each write is answered only after its second copy has been sent.
    let slow = slow_store(&rig, Duration::from_millis(250)).await;
    let write = Transaction::default().put("TEST/more", "more".into());
    until("the store is full, and a write is refused for certain", async || {
        let ballast = Transaction::default().put(format!("TEST/{filled}"), vec![0; 1 << 20].into());
        filled += usize::from(quick.commit(ballast).await.is_ok());
        quick.free_bytes() == 0 && slow.commit(write.clone()).await == Err(StoreError::Full)
    })
    .await;
}

/// The pauses are too short for etcd to hold an election of its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_member_gives_up_the_lead() {
    let rig = Rig::running().await;
    let load = crate::load::Load::start(&rig);
    let stutter = async {
        loop {
            send_signal("STOP", rig.etcd_pid(0));
            sleep(Duration::from_millis(330)).await;
            signal("CONT", rig.etcd_pid(0));
            sleep(Duration::from_millis(30)).await;
        }
    };
    // A busy machine may cause an election all the same.
    let has_given_way = async || {
        let has_asked = std::fs::read_to_string(rig.log(0)).unwrap().contains("is slow, so another is asked to lead");
        if !has_asked {
            make_leader(&rig, 0).await;
        }
        has_asked && rig.etcd(0).call(Status {}, Duration::from_secs(3)).await.is_ok_and(|status| !status.is_leader())
    };
    make_leader(&rig, 0).await;
    tokio::select! {
        () = stutter => {}
        () = until("the slow member has handed over", has_given_way) => {}
    }
    signal("CONT", rig.etcd_pid(0));
    load.check(&rig).await;
}
