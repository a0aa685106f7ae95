//! Host name lookups on background threads, which start at the first lookup.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{
        Arc, Mutex,
        mpsc::{Receiver, Sender, channel},
    },
    thread,
};

use bexley_types::NodeKey;

use super::TransportWaker;

const THREAD_COUNT: usize = 4;

type Request = (NodeKey, String);
type Resolution = (NodeKey, io::Result<Vec<SocketAddr>>);

/// The transport has at most one lookup per peer outstanding, which bounds both channels.
pub(super) struct Resolver {
    requests: Sender<Request>,
    resolutions: Receiver<Resolution>,
}

impl Resolver {
    pub fn start_threads(waker: &TransportWaker) -> io::Result<Self> {
        let (requests, request_receiver) = channel::<Request>();
        let (resolution_sender, resolutions) = channel();
        let request_receiver = Arc::new(Mutex::new(request_receiver));
        for _ in 0..THREAD_COUNT {
            let (receiver, sender) = (request_receiver.clone(), resolution_sender.clone());
            let waker = waker.clone();
            let receive_request = move || receiver.lock().ok()?.recv().ok();
            thread::Builder::new().name("resolver".into()).spawn(move || {
                while let Some((peer_key, address)) = receive_request() {
                    let addresses = address.to_socket_addrs().map(Iterator::collect);
                    if sender.send((peer_key, addresses)).is_err() {
                        return;
                    }
                    waker.wake();
                }
            })?;
        }
        Ok(Self { requests, resolutions })
    }

    pub fn request_lookup(&self, peer_key: NodeKey, address: String) {
        self.requests.send((peer_key, address)).expect("the threads outlive the resolver");
    }

    pub fn take_resolution(&self) -> Option<Resolution> {
        self.resolutions.try_recv().ok()
    }
}
