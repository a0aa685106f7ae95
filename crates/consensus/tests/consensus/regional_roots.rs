//! Certificates that form in each of five regions, with faulty relays and regional roots.
//!
//! From a leader in Virginia, propagation alone takes 149 ms for both votes, 184 ms along the
//! leader's path, and 221 ms without Frankfurt. Hops, syncs and pairings add about 20 ms.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bexley_consensus::{Broadcast, Hop, Message, RegionalRoutes, VoteSignature};
use bexley_types::{MILLISECOND_US, MemberIndex, QuorumSignature, Tier, Vote};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Cluster;

const MAX_REGIONAL_MS: u64 = 175;
const MAX_LEADER_PATH_MS: u64 = 215;
const MAX_WITHOUT_FRANKFURT_MS: u64 = 250;

/// Returns a cluster of 100 members whose leader is in Virginia, early in its term. It proposes
/// about one block per round, so that the tests can count rounds in blocks.
fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::create_stopped(Tier::Settlement, 100, seed);
    cluster.set_five_regions();
    cluster.dial_delay_us = 300 * MILLISECOND_US;
    cluster.min_block_interval_us = Some(98 * MILLISECOND_US);
    cluster.start_stopped_nodes();
    cluster.wait_for_blocks(20);
    cluster.wait_for_voters();
    let (previous_leader, near_members) =
        (cluster.find_leader(), list_members(&cluster, "virginia"));
    cluster.wait_until(|it| {
        it.find_leader() != previous_leader && near_members.contains(&it.find_leader())
    });
    cluster.wait_for_blocks(2);
    cluster
}

fn list_members(cluster: &Cluster, name: &str) -> Vec<usize> {
    let regions = &cluster.topology.regions;
    let members = regions.list_members(regions.find_region(&name.parse().unwrap()).unwrap());
    members.iter().map(|member| member.0.into()).collect()
}

/// Omits the leader.
fn list_relays(cluster: &Cluster) -> Vec<MemberIndex> {
    let leader = MemberIndex(cluster.find_leader() as u16);
    cluster.topology.grid.list_column(leader).into_iter().filter(|it| *it != leader).collect()
}

/// Runs `block_count` blocks, none of whose views may be lost. Returns, for each from Virginia, its
/// index in its leader's term and the time from building it until half of region `name` has committed it.
fn measure_blocks(cluster: &mut Cluster, block_count: usize, name: &str) -> Vec<(usize, u64)> {
    let height = cluster.get_height();
    cluster.wait_for_blocks(block_count);
    assert_eq!(cluster.count_lost_views(height), 0);
    let (members, near_members) = (list_members(cluster, name), list_members(cluster, "virginia"));
    let headers = cluster.checker.chain[height..height + block_count].iter().map(|(it, _)| it);
    let mut samples = Vec::new();
    for header in headers.filter(|header| near_members.contains(&header.proposer.0.into())) {
        let find_commit_time_us = |member: &usize| {
            let commit_times_us = &cluster.nodes[*member].commit_times_us;
            commit_times_us.range(header.height.0 as usize..).next().map(|(_, time_us)| *time_us)
        };
        let mut times_us: Vec<_> = members.iter().filter_map(find_commit_time_us).collect();
        times_us.sort_unstable();
        let latency_ms = (times_us[members.len() / 2] - header.timestamp.0) / MILLISECOND_US;
        let ancestors = cluster.checker.chain[..header.height.0 as usize - 1].iter().rev();
        let index_in_term = ancestors.take_while(|(it, _)| it.proposer == header.proposer).count();
        samples.push((index_in_term, latency_ms));
    }
    println!("{name}: {samples:?}");
    samples
}

/// Returns the latencies of `measure_blocks` in ascending order.
fn measure_latencies_ms(cluster: &mut Cluster, block_count: usize, name: &str) -> Vec<u64> {
    let samples = measure_blocks(cluster, block_count, name);
    let mut latencies_ms = Vec::from_iter(samples.into_iter().map(|(_, latency_ms)| latency_ms));
    latencies_ms.sort_unstable();
    latencies_ms
}

fn measure_max_latency_ms(cluster: &mut Cluster, block_count: usize) -> u64 {
    *measure_latencies_ms(cluster, block_count, "virginia").last().unwrap()
}

#[test]
fn matchers_region_finalizes_as_soon_as_the_votes_can_reach_it() {
    // The other regions get the finalization from there.
    for (name, propagation_ms) in [("virginia", 149), ("tokyo", 149 + 73), ("singapore", 149 + 107)]
    {
        let mut cluster = create_cluster(0);
        let dial_count = cluster.dialed_links.len();
        let latencies_ms = measure_latencies_ms(&mut cluster, 12, name);
        assert!(*latencies_ms.last().unwrap() < propagation_ms + 26);
        assert_eq!(cluster.dialed_links.len(), dial_count);
    }
}

#[test]
fn no_member_is_a_root_or_relays_for_its_own_blocks_throughout_a_term() {
    let mut cluster = create_cluster(1);
    let (leader, frame_counts) = (cluster.find_leader(), Rc::new(RefCell::new([0; 100])));
    let shared_counts = frame_counts.clone();
    cluster.filter = Box::new(move |sender, recipient, _| {
        for member in [sender, recipient] {
            shared_counts.borrow_mut()[usize::from(member.0)] += 1;
        }
        true
    });
    cluster.wait_for_blocks(12);
    let mut frame_counts = frame_counts.borrow().map(|count| count / 12);
    let leader_count = std::mem::take(&mut frame_counts[leader]);
    // A region of one or two rows has few members to take turns.
    let members =
        [list_members(&cluster, "virginia"), list_members(&cluster, "frankfurt")].concat();
    let max_count = members.into_iter().map(|member| frame_counts[member]).max().unwrap();
    println!("frames per block: {leader_count} at the leader, at most {max_count} at a relay");
    assert!(leader_count < 140 && max_count < 125);
}

/// In Oregon, a finalization follows its notarization too closely for a postponed check.
#[test]
fn member_that_is_still_verifying_a_block_votes_to_finalize_it_at_once() {
    let mut cluster = create_cluster(1);
    let member = list_members(&cluster, "oregon")
        .into_iter()
        .find(|it| !list_relays(&cluster).contains(&MemberIndex(*it as u16)));
    cluster.stalled_verifiers = Vec::from_iter(member);
    let vote_count = Rc::new(RefCell::new(0));
    let shared_count = vote_count.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let is_finalize =
            matches!(message, Message::Vote(it) if matches!(it.vote, Vote::Finalize(_)));
        *shared_count.borrow_mut() += usize::from(is_finalize && Some(sender.0.into()) == member);
        true
    });
    let height = cluster.get_height();
    cluster.wait_until(|cluster| cluster.get_height() >= height + 12);
    assert!(*vote_count.borrow() >= 11, "{vote_count:?} finalize votes");
}

#[test]
fn members_verify_each_certificate_once() {
    let mut cluster = create_cluster(1);
    // The leader's certificate then reaches a relay during its check of the regional root's.
    cluster.urgent_check_us = 40 * MILLISECOND_US;
    let (height, pairing_count) = (cluster.get_height(), cluster.keys.get_pairing_count());
    cluster.wait_for_blocks(40);
    let block_count = (cluster.get_height() - height) as u64;
    let count_per_block = (cluster.keys.get_pairing_count() - pairing_count) / block_count;
    println!("{count_per_block} pairings per block");
    assert!(count_per_block <= 200);
}

#[test]
fn leaders_path_replaces_regional_roots_that_withhold_or_forge_certificates() {
    for is_forged in [false, true] {
        let mut cluster = create_cluster(1);
        let relays = list_relays(&cluster);
        cluster.filter = Box::new(move |sender, _, message| match message {
            Message::Broadcast {
                hop: Hop::ToRelay,
                content: Broadcast::Certificate(certificate),
            } if relays.contains(&sender) => {
                if let QuorumSignature::Aggregate(aggregate) = &mut certificate.signature {
                    aggregate.signature.0[1] ^= 1;
                }
                is_forged
            }
            _ => true,
        });
        let latency_ms = measure_max_latency_ms(&mut cluster, 10);
        assert!((MAX_REGIONAL_MS..MAX_LEADER_PATH_MS).contains(&latency_ms));
    }
}

#[test]
fn leader_without_sums_gets_the_certificates_from_regional_roots() {
    let mut cluster = create_cluster(1);
    let leader = MemberIndex(cluster.find_leader() as u16);
    cluster.filter = Box::new(move |_, recipient, message| {
        recipient != leader || !matches!(message, Message::VoteSum { .. } | Message::Vote(_))
    });
    measure_latencies_ms(&mut cluster, 4, "virginia");
}

/// The other regions finalize each block, and their members then cast no further vote on it.
#[test]
fn leader_gets_a_withheld_finalization_from_the_members_that_it_asks() {
    let mut cluster = create_cluster(1);
    let (leader, relays) = (cluster.find_leader(), list_relays(&cluster));
    cluster.filter = Box::new(move |sender, recipient, message| {
        usize::from(recipient.0) != leader
            || match message {
                Message::VoteSum { vote, .. } => !matches!(vote, Vote::Finalize(_)),
                Message::SyncResponse { .. } => !relays.contains(&sender),
                _ => true,
            }
    });
    let height = cluster.get_height() + 3;
    cluster.wait_until(|cluster| cluster.nodes[leader].disk.committed_height >= height);
    let commit_times_us = &cluster.nodes[leader].commit_times_us;
    let (header, _) = &cluster.checker.chain[commit_times_us.last_key_value().unwrap().0 - 1];
    assert_eq!(usize::from(header.proposer.0), leader, "only a later leader's block was committed");
}

#[test]
fn block_in_flight_is_finalized_near_the_matchers_without_its_leader() {
    let mut cluster = create_cluster(1);
    let (leader, block_count) = (cluster.find_leader(), cluster.checker.blocks.len());
    cluster.wait_until(|cluster| cluster.checker.blocks.len() > block_count);
    let blocks = cluster.checker.blocks.values().map(|block| block.get_reference());
    let block = blocks.max().unwrap();
    cluster.wait_until(|it| {
        it.now_us > it.checker.blocks[&block.digest].get_header().timestamp.0 + 5_000
    });
    cluster.set_paused(leader, true);
    cluster.run_for_us(MAX_WITHOUT_FRANKFURT_MS * MILLISECOND_US);
    let mut nodes = list_members(&cluster, "virginia").into_iter().map(|it| &cluster.nodes[it]);
    assert!(nodes.any(|node| {
        node.consensus.as_ref().unwrap().is_root_near_matchers(&block)
            && node.disk.committed_height == block.height.0 as usize
    }));
}

#[test]
fn relay_that_keeps_sending_invalid_sums_causes_few_bisections() {
    let mut cluster = create_cluster(1);
    let (leader, near_members) = (cluster.find_leader(), list_members(&cluster, "virginia"));
    let relay = list_relays(&cluster).into_iter().find(|it| near_members.contains(&it.0.into()));
    // The leader would replace the relay.
    cluster.filter = Box::new(move |sender, recipient, message| {
        if let Message::VoteSum { sum, .. } = message
            && Some(sender) == relay
            && usize::from(recipient.0) != leader
        {
            sum.0[0] ^= 1;
        }
        true
    });
    cluster.wait_for_blocks(2);
    let (height, pairing_count) = (cluster.get_height(), cluster.keys.get_pairing_count());
    assert!(measure_max_latency_ms(&mut cluster, 10) < MAX_LEADER_PATH_MS);
    let block_count = (cluster.get_height() - height) as u64;
    let count_per_block = (cluster.keys.get_pairing_count() - pairing_count) / block_count;
    // Five regional roots check the relay's sums of two votes. A bisection takes about 9 checks.
    assert!(count_per_block < 200 + 4 * 2 * 3, "{count_per_block} pairings per block");
}

#[test]
fn invalid_share_does_not_get_a_distant_relay_replaced() {
    let mut cluster = create_cluster(1);
    let relays = list_relays(&cluster);
    let members = list_members(&cluster, "frankfurt").into_iter().map(|it| MemberIndex(it as u16));
    let voter = members.into_iter().find(|it| !relays.contains(it));
    let leader = MemberIndex(cluster.find_leader() as u16);
    cluster.filter = Box::new(move |sender, _, message| {
        if let Message::Broadcast { hop: Hop::ToRegionalRelay(routes), .. } = message {
            assert!(sender != leader || relays.iter().all(|relay| routes.relays.contains(relay)));
        }
        if let Message::Vote(signed) = message
            && let VoteSignature::Bls(share) = &mut signed.signature
            && Some(sender) == voter
        {
            share.0[0] ^= 1;
        }
        true
    });
    cluster.wait_for_blocks(5);
    assert!(measure_max_latency_ms(&mut cluster, 5) < MAX_REGIONAL_MS);
}

#[test]
fn lost_region_costs_only_the_distance_to_the_others() {
    for seed in 0..3 {
        let mut cluster = create_cluster(seed);
        list_members(&cluster, "frankfurt").into_iter().for_each(|it| cluster.cut_power(it));
        assert!(measure_max_latency_ms(&mut cluster, 40) < MAX_WITHOUT_FRANKFURT_MS);
    }
}

/// The quorum then needs nearly all of Singapore, which has one row.
#[test]
fn changes_of_leader_cost_nothing_while_a_region_is_lost() {
    let mut cluster = create_cluster(0);
    list_members(&cluster, "frankfurt").into_iter().for_each(|it| cluster.cut_power(it));
    assert!(measure_max_latency_ms(&mut cluster, 300) < MAX_WITHOUT_FRANKFURT_MS);
}

#[test]
fn dead_relays_of_a_needed_region_are_replaced_without_a_stall() {
    let mut cluster = create_cluster(1);
    let relays = list_relays(&cluster);
    let mut members = list_members(&cluster, "frankfurt");
    members.retain(|member| relays.contains(&MemberIndex(*member as u16)));
    members.into_iter().for_each(|member| cluster.cut_power(member));
    assert!(measure_max_latency_ms(&mut cluster, 12) < MAX_WITHOUT_FRANKFURT_MS);
    assert!(measure_max_latency_ms(&mut cluster, 3) < MAX_REGIONAL_MS);
    let mut regional_count = 0;
    for (index_in_term, latency_ms) in measure_blocks(&mut cluster, 100, "virginia") {
        // The next leader may be in the same column, and must then replace the same relays.
        let is_regional = index_in_term >= 12;
        let max_ms = if is_regional { MAX_REGIONAL_MS } else { MAX_WITHOUT_FRANKFURT_MS };
        assert!(latency_ms < max_ms, "block {index_in_term} of its term took {latency_ms} ms");
        regional_count += usize::from(is_regional);
    }
    assert!(regional_count >= 30, "MAX_REGIONAL_MS applied to only {regional_count} blocks");
}

/// The three nearest regions still have a quorum, but not without the row of a dead relay.
#[test]
fn next_leader_opens_its_links_to_substitutes_before_its_term() {
    let mut cluster = create_cluster(1);
    let member = MemberIndex(list_members(&cluster, "frankfurt")[0] as u16);
    for member in &cluster.topology.clone().grid.get_row(member)[..5] {
        cluster.kill_node(member.0.into());
    }
    cluster.wait_for_blocks(60);
    assert!(measure_max_latency_ms(&mut cluster, 400) < MAX_LEADER_PATH_MS);
}

#[test]
fn lost_messages_cost_at_most_the_distance_to_further_votes() {
    let mut cluster = create_cluster(1);
    cluster.loss_probability = 0.005;
    let latencies_ms = measure_latencies_ms(&mut cluster, 60, "virginia");
    assert!(latencies_ms[latencies_ms.len() / 2] < MAX_REGIONAL_MS);
    assert!(latencies_ms[latencies_ms.len() * 9 / 10] < MAX_WITHOUT_FRANKFURT_MS);
}

/// Such a leader may delay its own blocks, but no recipient may panic or dial many members.
#[test]
fn malformed_or_hostile_routes_cost_only_their_leaders_term() {
    let changes: [fn(&mut RegionalRoutes); 5] = [
        |routes| routes.relays.truncate(3),
        |routes| routes.relays.reverse(),
        |routes| routes.roots.push(MemberIndex(u16::MAX)),
        |routes| routes.roots = (0..100).map(MemberIndex).collect(),
        |routes| routes.roots = routes.relays[..8].to_vec(),
    ];
    for change_routes in changes {
        let mut cluster = create_cluster(1);
        let (leader, height) = (MemberIndex(cluster.find_leader() as u16), cluster.get_height());
        cluster.filter = Box::new(move |sender, _, message| {
            if let Message::Broadcast { hop: Hop::ToRegionalRelay(routes), .. } = message
                && sender == leader
            {
                change_routes(Arc::make_mut(routes));
            }
            true
        });
        cluster.wait_for_blocks(30);
        assert!(cluster.count_lost_views(height) <= 5 && cluster.dialed_links.len() < 300);
    }
}

/// Tokyo and Singapore sign none of the certificates that Virginia sees.
#[test]
fn blocks_do_not_mark_distant_regions_as_absent_or_slow() {
    let mut cluster = create_cluster(1);
    let height = cluster.get_height();
    cluster.wait_for_blocks(200);
    for (header, _) in &cluster.checker.chain[height..] {
        let absent_mask = u32::from_le_bytes(*header.consensus_data.last_chunk().unwrap());
        assert!(absent_mask.count_ones() <= 3, "view {}: {absent_mask:#x}", header.view);
    }
}

/// Prints the latency of 1,000 members on hosts of eight, which pause as virtual machines with a CPU
/// quota do. See `journal/regional-roots.md`.
#[test]
#[ignore = "it is a measurement, and takes minutes"]
fn measure_latency_on_pausing_hosts() {
    const STEP_US: u64 = 2 * MILLISECOND_US;
    const MEAN_PAUSE_US: u64 = 30 * MILLISECOND_US;
    let mut latencies_ms = Vec::new();
    for seed in 0..3 {
        let mut cluster = Cluster::create_stopped(Tier::Settlement, 1_000, seed);
        cluster.set_five_regions();
        (cluster.latency_us, cluster.verification_delay_us) = (1_000..4_000, 3_000..14_000);
        (cluster.urgent_check_us, cluster.dial_delay_us) = (5_000, 300 * MILLISECOND_US);
        cluster.min_block_interval_us = Some(130 * MILLISECOND_US);
        cluster.start_stopped_nodes();
        cluster.wait_for_blocks(10);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let regions = ["virginia", "frankfurt", "oregon", "tokyo", "singapore"];
        let members = regions.map(|name| list_members(&cluster, name)).concat();
        let get_paused_share =
            |index| [0.35, 0.15, 0.15, 0.1, 0.1].get(index % 20).unwrap_or(&0.02);
        let mut resume_times_us = vec![0; members.len() / 8];
        let first_height = cluster.get_height() + 40;
        while cluster.get_height() < first_height + 205 {
            for (index, host) in members.chunks(8).enumerate() {
                let (share, time_us) = (get_paused_share(index), &mut resume_times_us[index]);
                let probability = share / (1.0 - share) * STEP_US as f64 / MEAN_PAUSE_US as f64;
                if cluster.now_us >= *time_us && random.random_bool(probability) {
                    *time_us = cluster.now_us + random.random_range(0..2 * MEAN_PAUSE_US);
                }
                let is_paused = cluster.now_us < *time_us;
                if cluster.nodes[host[0]].is_paused != is_paused {
                    host.iter().for_each(|member| cluster.set_paused(*member, is_paused));
                }
            }
            cluster.run_for_us(STEP_US);
        }
        for (header, _) in &cluster.checker.chain[first_height..first_height + 200] {
            let commit_times_us = cluster.nodes.iter().filter_map(|node| {
                node.commit_times_us.range(header.height.0 as usize..).next().map(|it| *it.1)
            });
            latencies_ms
                .push((commit_times_us.min().unwrap() - header.timestamp.0) / MILLISECOND_US);
        }
        let message_count = cluster.message_count / cluster.get_height() as u64;
        println!("{message_count} messages per block, {} dials", cluster.dialed_links.len());
    }
    latencies_ms.sort_unstable();
    let percentiles = [50, 90, 99].map(|it| latencies_ms[latencies_ms.len() * it / 100]);
    let mean_ms = latencies_ms.iter().sum::<u64>() as f64 / latencies_ms.len() as f64;
    println!("proposal to final: mean {mean_ms:.1} ms, p50, p90 and p99 {percentiles:?}");
}
