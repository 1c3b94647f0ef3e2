//! The settler from outside, between a real cluster and a real Ethereum node. `cargo xtask settler-test` runs these.

mod abandoned;
mod anvil;
mod bridge;
mod busy_pool;
mod cluster;
mod faults;
mod gateway;
mod largest;
mod nodes;
mod readings;
mod rollup;
mod stalls;
mod stand_in;
mod support;
mod unseen;

use std::thread::{self, Scope};

use crate::anvil::{Anvil, compile};
use crate::cluster::Cluster;
use crate::nodes::NODES;
use crate::rollup::*;
use crate::support::*;

/// Blobs are passed by value, many times over in a build that is not optimised.
const STACK_BYTES: usize = 16 << 20;

/// The cases are one test, since they share a cluster that must end with the last of them.
#[tokio::test]
async fn each_batch_settles_once_whatever_happens() {
    let rollup = &Rollup::start().await;
    thread::scope(|scope| {
        start(scope, rollup, faults::killed_at_every_step);
        start(scope, rollup, faults::killed_at_every_step_of_a_change_of_verifier);
        start(scope, rollup, faults::a_settler_that_dies_in_every_block_passes_a_fork);
        start(scope, rollup, faults::two_at_once);
        start(scope, rollup, faults::reorgs);
        start(scope, rollup, faults::stuck_and_dropped);
        start(scope, rollup, faults::troubles);
        start(scope, rollup, faults::wrong_settings);
        start(scope, rollup, largest::settles_after_pruned_outcomes);
        start(scope, rollup, bridge::the_longest_list_gets_its_gas);
        start(scope, rollup, bridge::nothing_is_paid_for_a_changed_request_or_after_a_freeze);
        start(scope, rollup, bridge::an_abandoned_batch_is_withdrawn_after_a_restart);
        start(scope, rollup, bridge::nothing_is_paid_for_a_changed_request_behind_a_sound_batch);
        start(scope, rollup, bridge::no_batch_is_settled_for_a_strangers_copy_of_a_sign_up);
        start(scope, rollup, bridge::the_longest_list_stays_within_the_nodes_cap_on_fees);
        start(scope, rollup, readings::a_node_that_is_down_at_the_start_and_then_behind);
        start(scope, rollup, readings::a_node_with_no_old_states);
        start(scope, rollup, readings::a_lost_id_behind_a_waiting_batch);
        start(scope, rollup, readings::a_peer_keeps_a_transaction_that_the_node_has_dropped);
        start(scope, rollup, bridge::nothing_is_confirmed_early_after_the_last_id_is_set_back);
        start(scope, rollup, stalls::a_signers_token_from_a_pipe);
        start(scope, rollup, stalls::back_to_the_first_keys_after_a_restart);
        start(scope, rollup, stalls::a_first_verifier_that_was_deployed_long_before_its_contract_is_found);
        for node in NODES {
            start(scope, rollup, async move |rollup| abandoned::is_withdrawn(rollup, node).await);
        }
        start(scope, rollup, abandoned::cannot_be_withdrawn);
        start(scope, rollup, abandoned::two_settlers_that_see_no_pool);
        start(scope, rollup, abandoned::behind_a_long_backlog);
        start(scope, rollup, abandoned::held_back);
        start(scope, rollup, abandoned::cut_off_from_the_cluster);
        start(scope, rollup, abandoned::behind_a_lost_batch);
        start(scope, rollup, abandoned::behind_a_batch_that_is_lost_once_read);
        start(scope, rollup, unseen::cut_off_beside_another_settler);
        start(scope, rollup, unseen::held_back_while_the_cluster_is_down);
        start(scope, rollup, unseen::held_back_behind_a_gap);
        start(scope, rollup, unseen::held_back_behind_a_gap_that_the_node_hides);
        start(scope, rollup, unseen::a_withdrawal_fills_a_hidden_gap_last);
        start(scope, rollup, unseen::held_back_though_another_settler_sends_it_later);
        start(scope, rollup, unseen::held_back_though_the_node_has_dropped_it);
        start(scope, rollup, unseen::unused_nonces_are_used_up_only_if_a_batch_could_take_them);
        start(scope, rollup, unseen::abandoned_while_its_replacement_cannot_be_sent);
        start(scope, rollup, unseen::abandoned_behind_a_batch_that_cannot_be_sent);
        start(scope, rollup, unseen::abandoned_behind_the_only_batch_that_the_node_has_kept);
        start(scope, rollup, unseen::nothing_is_withdrawn_for_a_step_that_is_stuck_no_more);
        start(scope, rollup, unseen::held_back_beyond_the_steps_in_flight);
        start(scope, rollup, unseen::proofs_before_a_waiting_rewind_are_paid_for_once);
        start(scope, rollup, unseen::a_hold_pays_once_though_a_sound_batch_is_stuck);
        start(scope, rollup, unseen::a_withdrawal_that_a_reorg_has_dropped);
        start(scope, rollup, unseen::behind_a_rewind_that_waits);
        start(scope, rollup, stalls::a_signers_token_that_is_replaced);
        start(scope, rollup, stalls::old_contract_after_a_new_chain);
        start(scope, rollup, unseen::held_back_after_a_restore);
        start(scope, rollup, unseen::outbid_by_another_settler);
        start(scope, rollup, unseen::abandoned_and_pruned);
        start(scope, rollup, unseen::behind_a_batch_that_waits_again);
        start(scope, rollup, stalls::queue_behind_the_contract);
        start(scope, rollup, stalls::old_outcomes_out_of_reach);
        start(scope, rollup, stalls::too_little_ether_for_a_raise);
        start(scope, rollup, stalls::a_tip_below_the_nodes_floor);
        start(scope, rollup, stalls::doubled_caps);
        start(scope, rollup, stalls::empty_batch_with_barred_keys);
        start(scope, rollup, stalls::short_pages_of_events);
        start(scope, rollup, stalls::replaced_token);
        start(scope, rollup, unseen::a_rewind_while_the_signer_stalls);
        start(scope, rollup, stalls::a_token_that_is_replaced_while_a_coordinator_hangs);
        start(scope, rollup, stalls::a_token_in_utf_16);
        start(scope, rollup, stalls::an_authority_in_utf_16);
        start(scope, rollup, stalls::hung_blobs);
        start(scope, rollup, stalls::a_lost_batch_that_cannot_be_read_again);
        start(scope, rollup, stalls::a_lost_batch_that_returns);
        start(scope, rollup, stalls::proof_of_another_circuit);
        start(scope, rollup, stalls::held_back_before_another_circuit);
    });
}

fn start<'a>(scope: &'a Scope<'a, '_>, rollup: &'a Rollup, case: impl AsyncFnOnce(&Rollup) + Send + 'a) {
    let thread = thread::Builder::new().name(std::any::type_name_of_val(&case).into()).stack_size(STACK_BYTES);
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(case(rollup));
    };
    thread.spawn_scoped(scope, run).unwrap();
}

#[tokio::test]
async fn batches_with_no_blobs_settle_as_they_come_on_either_contract() {
    let cluster = Cluster::start("--curve bn254 --payments 3 --sizes 1 --accounts-max 1000 --rows-log2 15").await;
    write_secrets(&cluster);
    cluster.run("export-verifier --force --out Verifier.sol --settlement Settlement.sol").await;
    let prove = async || {
        cluster.run("generate --seed 1 --out batch").await;
        cluster.prove("").await
    };
    let code = async |file: &str, name| compile(&cluster.dir().join(file), name).await;
    let (first, verifier, new, old) = tokio::join!(
        prove(),
        code("Verifier.sol", "TuttiVerifier"),
        code("Settlement.sol", "Settlement"),
        first_contract("Settlement")
    );
    let mut followed = Vec::new();
    for settlement in [new, old] {
        let mut chain = Anvil::start().await;
        chain.deploy_settlement(&settlement, chain.deploy(&verifier, &[]).await, &first).await;
        let settler = settler(&cluster, &chain, &chain.url, "--key-file operator.key");
        chain.mine_until(1).await;
        followed.push((settler, chain));
    }
    prove().await;
    prove().await;
    for (settler, chain) in &followed {
        chain.mine_until(3).await;
        assert_eq!((chain.settled().await, chain.paid_for().await), (vec![1, 2, 3], 3));
        reports(settler, &[("included_batch", 3), ("confirmed_batch", 0), ("lag_batches", 3)]).await;
        serves_what_the_alerts_watch(settler).await;
    }
}

/// The example's files do not exist, so a settler that has taken all its settings stops at the first of them.
#[tokio::test]
async fn the_service_starts_the_settler_with_the_example_settings() {
    let read = |name| std::fs::read_to_string(repository().join("deploy").join(name)).unwrap();
    assert!(read("systemd/tutti-settler.service").contains("\nExecStart=tutti-settler $SETTLER_FLAGS\n"));
    let empty = tempfile::tempdir().unwrap();
    let settings = read("settler.env").replace("/etc/tutti-settler", empty.path().to_str().unwrap());
    let variables = settings.lines().filter(|line| !line.starts_with('#')).map(|line| line.split_once('=').unwrap());
    let variables = std::collections::HashMap::<_, _>::from_iter(variables);
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_tutti-settler"));
    let mut settler = Running::start(command.envs(&variables).args(variables["SETTLER_FLAGS"].split(' ')));
    assert_eq!(settler.exit_code().await, Some(1));
    assert!(settler.log().contains("cannot read --token-file"));
}

async fn serves_what_the_alerts_watch(settler: &Running) {
    let page = http().get(settler.says("serving ").await).send().await.unwrap().text().await.unwrap();
    let alerts = std::fs::read_to_string(repository().join("deploy/monitoring/alerts.yml")).unwrap();
    let words = alerts.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    let watched = Vec::from_iter(words.filter(|word| word.starts_with("tutti_settler_")));
    assert!(!watched.is_empty() && watched.iter().all(|name| page.contains(&format!("\n{name}{{"))), "{watched:?}");
}
