//! Implements commonware's network traits on `Transport`.

use std::{collections::HashMap, io, num::NonZeroUsize, sync::Arc, time::SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Buf, IoBufs};

use crate::transport::{Inbox, Traffic, Transport};

#[derive(Debug)]
struct Directory {
    keys: Vec<PublicKey>,
    indexes: HashMap<PublicKey, usize>,
}

#[derive(Clone)]
pub struct PeerSender {
    own_index: usize,
    directory: Arc<Directory>,
    transport: Transport,
}

#[derive(Debug)]
pub struct PeerReceiver {
    directory: Arc<Directory>,
    inbox: Inbox,
}

/// Returns each validator's ends of one channel, in the order of `keys`.
pub fn create_channel(
    keys: &[PublicKey],
    traffic: Arc<Traffic>,
) -> Vec<(PeerSender, PeerReceiver)> {
    let indexes = keys.iter().cloned().zip(0..).collect();
    let directory = Arc::new(Directory { keys: keys.to_vec(), indexes });
    let (transport, inboxes) = Transport::new(keys.len(), traffic);
    let create_ends = |(own_index, inbox)| {
        let (directory, transport) = (directory.clone(), transport.clone());
        let receiver = PeerReceiver { directory: directory.clone(), inbox };
        (PeerSender { own_index, directory, transport }, receiver)
    };
    inboxes.into_iter().enumerate().map(create_ends).collect()
}

pub struct AddressedSender<'a> {
    sender: &'a PeerSender,
    recipients: Vec<usize>,
}

impl LimitedSender for PeerSender {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedSender<'a>;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<AddressedSender<'_>, SystemTime> {
        let Directory { keys, indexes } = &*self.directory;
        let mut recipients: Vec<_> = match recipients {
            Recipients::All => (0..keys.len()).collect(),
            Recipients::Some(keys) => keys.iter().map(|key| indexes[key]).collect(),
            Recipients::One(key) => vec![indexes[&key]],
        };
        recipients.retain(|index| *index != self.own_index);
        Ok(AddressedSender { sender: self, recipients })
    }
}

impl CheckedSender for AddressedSender<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.recipients.iter().map(|index| self.sender.directory.keys[*index].clone()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let mut buffers: IoBufs = message.into();
        let frame = buffers.copy_to_bytes(buffers.remaining());
        self.sender.transport.send_frame(self.sender.own_index, self.recipients.into_iter(), frame);
        Unreliable::new(Feedback::Ok)
    }
}

impl Receiver for PeerReceiver {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        let (sender, frame) = self.inbox.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        Ok((self.directory.keys[sender].clone(), frame.into()))
    }

    /// Sizes the resolver's mailbox. The queue itself is unbounded.
    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MIN.saturating_add(4 * self.directory.keys.len())
    }
}
