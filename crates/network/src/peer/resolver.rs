//! Host name lookups on background threads, which start at the first lookup.

use std::{
    collections::HashSet,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{
        Arc, Mutex,
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::Duration,
};

use bexley_types::NodeKey;

use super::TransportWaker;

const WORKER_COUNT: usize = 4;
/// A worker takes its next request after this time, while the slow lookup continues.
const MAX_LOOKUP_WAIT: Duration = Duration::from_millis(20);

type Request = (NodeKey, String);
type Resolution = (NodeKey, io::Result<Vec<SocketAddr>>);
type Lookup = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub(super) struct Resolver {
    requests: Sender<Request>,
    resolutions: Receiver<Resolution>,
    /// One lookup per peer bounds both channels and the lookup threads.
    pending_peers: HashSet<NodeKey>,
}

impl Resolver {
    pub fn start_threads(waker: &TransportWaker) -> io::Result<Self> {
        Self::start_workers(waker, |address| address.to_socket_addrs().map(Iterator::collect))
    }

    fn start_workers(waker: &TransportWaker, lookup: Lookup) -> io::Result<Self> {
        let (requests, request_receiver) = channel::<Request>();
        let (resolution_sender, resolutions) = channel();
        let request_receiver = Arc::new(Mutex::new(request_receiver));
        for _ in 0..WORKER_COUNT {
            let receiver = request_receiver.clone();
            let worker = Worker { lookup, sender: resolution_sender.clone(), waker: waker.clone() };
            let receive_request = move || receiver.lock().ok()?.recv().ok();
            thread::Builder::new().name("resolver".into()).spawn(move || {
                while let Some(request) = receive_request() {
                    worker.run_lookup(request);
                }
            })?;
        }
        Ok(Self { requests, resolutions, pending_peers: HashSet::new() })
    }

    /// If the peer has a pending lookup, its resolution answers this request too.
    pub fn request_lookup(&mut self, peer_key: NodeKey, address: String) {
        if self.pending_peers.insert(peer_key) {
            self.requests.send((peer_key, address)).expect("the threads outlive the resolver");
        }
    }

    pub fn take_resolution(&mut self) -> Option<Resolution> {
        let resolution = self.resolutions.try_recv().ok()?;
        self.pending_peers.remove(&resolution.0);
        Some(resolution)
    }
}

#[derive(Clone)]
struct Worker {
    lookup: Lookup,
    sender: Sender<Resolution>,
    waker: TransportWaker,
}

impl Worker {
    /// A lookup blocks for as long as its name server is silent, so it has its own thread.
    fn run_lookup(&self, (peer_key, address): Request) {
        let (completion_sender, completion) = channel::<()>();
        let worker = self.clone();
        let spawn_result = thread::Builder::new().name("lookup".into()).spawn(move || {
            worker.send_resolution((peer_key, (worker.lookup)(&address)));
            drop(completion_sender);
        });
        match spawn_result {
            Ok(_) => _ = completion.recv_timeout(MAX_LOOKUP_WAIT),
            Err(error) => self.send_resolution((peer_key, Err(error))),
        }
    }

    fn send_resolution(&self, resolution: Resolution) {
        if self.sender.send(resolution).is_ok() {
            self.waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::Ed25519PublicKey;

    use super::{super::poller::Poller, *};

    #[test]
    fn hung_lookups_do_not_block_another_peer() {
        static NAME_SERVER: Mutex<()> = Mutex::new(());
        let lookup: Lookup = |address| {
            if address == "hung:1" {
                drop(NAME_SERVER.lock());
            }
            Ok(Vec::new())
        };
        let _outage = NAME_SERVER.lock();
        let mut resolver = Resolver::start_workers(&Poller::new().unwrap().waker, lookup).unwrap();
        for index in 0..32 {
            resolver.request_lookup(Ed25519PublicKey([index; 32]), "hung:1".into());
        }
        resolver.request_lookup(Ed25519PublicKey([32; 32]), "member:1".into());
        let resolution = resolver.resolutions.recv_timeout(Duration::from_secs(30));
        assert_eq!(resolution.unwrap().0, Ed25519PublicKey([32; 32]));
    }
}
