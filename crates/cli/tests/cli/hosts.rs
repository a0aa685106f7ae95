//! The hosts file, port reservations and capacity limits.

use bexley_cluster::{
    capacity::{Machine, NodeCounts},
    hosts::{HostAllocator, parse_hosts},
    reserve_ports,
};
use bexley_node::NodeRole::{self, Matcher, Validator};

fn allocate_names(
    allocator: &mut HostAllocator,
    role: NodeRole,
    is_archive: bool,
    count: usize,
) -> Vec<String> {
    (0..count).map(|_| allocator.allocate_host(role, is_archive).unwrap().name).collect()
}

#[test]
fn assigns_the_reference_deployment() {
    let text = "m[0-11] matchers=1\n\n# validators\r\nv[000-124]\tvalidators=8 cores=2 # shared\n\
                a[0-6] archive-validators=1 data-directory=\"/mnt/old blocks\"";
    let mut allocator = HostAllocator::new(parse_hosts(text).unwrap());
    let expected_names: Vec<_> = (0..12).map(|index| format!("m{index}")).collect();
    assert_eq!(allocate_names(&mut allocator, Matcher, true, 12), expected_names);
    assert!(allocator.allocate_host(Matcher, false).unwrap_err().to_string().contains("matchers="));
    for index in 0..7 {
        let host = allocator.allocate_host(Validator, true).unwrap();
        assert_eq!(
            (host.name, host.data_directory),
            (format!("a{index}"), Some("/mnt/old blocks".into()))
        );
    }
    let names = allocate_names(&mut allocator, Validator, false, 1_000);
    assert_eq!(names[..2], ["v000", "v001"]);
    assert_eq!(names.iter().filter(|name| *name == "v124").count(), 8);
    assert!(allocator.allocate_host(Validator, false).is_err());
}

#[test]
fn hosts_without_counts_share_the_remaining_nodes() {
    let mut allocator = HostAllocator::new(parse_hosts("# hosts\ra\nb matchers=1\n::1").unwrap());
    assert_eq!(allocate_names(&mut allocator, Matcher, false, 2), ["b", "a"]);
    assert_eq!(allocate_names(&mut allocator, Validator, true, 2), ["::1", "a"]);
    assert_eq!(allocator.allocate_host(Validator, false).unwrap().format_address(7), "[::1]:7");
}

#[test]
fn refuses_malformed_hosts_files() {
    for (text, expected_text) in [
        ("# nothing", "lists no host"),
        ("a\nA", "line 2: host A is listed twice"),
        ("a validator=8", "unknown key \"validator\""),
        ("a validators = 8", "expected KEY=VALUE"),
        ("a validators=-1", "not a valid count"),
        ("a region=New_York", "lowercase ASCII letters"),
        ("a cores=0", "not a valid count"),
        ("a matchers=1 matchers=2", "set twice"),
        ("a data-directory=disk", "not an absolute path"),
        ("a data-directory=\"/disk", "not closed"),
        ("a:7000", "without a port"),
        ("a,validators=8", "not a host name"),
        ("a[3-1]", "NAME[FIRST-LAST]"),
        ("a[0-4000000000]", "NAME[FIRST-LAST]"),
    ] {
        let message = format!("{:#}", parse_hosts(text).unwrap_err());
        assert!(message.contains(expected_text), "{text}: {message}");
    }
}

#[test]
fn port_reservations_do_not_overlap() {
    let reservations: Vec<_> = (0..16).map(|_| reserve_ports(40).unwrap()).collect();
    let mut base_ports: Vec<_> = reservations.iter().map(|ports| ports.base_port).collect();
    base_ports.sort_unstable();
    assert!(base_ports.windows(2).all(|pair| pair[0] + 120 <= pair[1]), "{base_ports:?}");
    assert!(base_ports[15] + 120 <= 16_384);
}

#[test]
fn checks_memory_and_descriptors() {
    let counts = NodeCounts { matcher_count: 12, validator_count: 1_000 };
    let machine = Machine { memory_bytes: 120 << 30, descriptor_limit: 4_096 };
    counts.check_machine(machine, 50_000, 1_012).unwrap();
    let error = counts.check_machine(machine, 2_000_000, 1_012).unwrap_err();
    assert!(error.to_string().contains("MiB of memory"));
    let error = counts.check_machine(Machine { descriptor_limit: 1_024, ..machine }, 1, 1_012);
    assert!(error.unwrap_err().to_string().contains("file descriptors"));
    let error = counts.check_disk(&std::env::temp_dir(), u32::MAX).unwrap_err();
    assert!(error.to_string().contains("MiB of disk"));
    assert_eq!(counts.compute_block_intervals(32).settlement_us, 632_500);
    let paced = NodeCounts { matcher_count: 0, validator_count: 8 }.compute_block_intervals(2);
    assert_eq!((paced.settlement_us, paced.receipt_batch_us), (0, 20_000));
}
