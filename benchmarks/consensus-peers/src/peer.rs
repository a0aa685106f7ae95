//! Runs one unchanged `commonware_consensus::simplex::Engine` per validator.

use std::{
    marker::PhantomData,
    num::NonZeroU32,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Config, Engine, Floor, ForwardPolicy, Plan, SkipPolicy,
        elector::RoundRobin,
        scheme::Scheme,
        types::{Activity, Context},
    },
    types::{Epoch, TermLength, ViewDelta},
};
use commonware_cryptography::{
    Sha256, certificate::mocks::Fixture, ed25519::PublicKey, sha256::Digest,
};
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_parallel::Sequential;
use commonware_runtime::{Supervisor, buffer::paged::CacheRef, tokio as runtime};
use commonware_utils::{
    NZDuration, NZU16, NZUsize,
    channel::{oneshot, ring},
    ordered::Set,
};

use crate::{measurement::Progress, peer_network::create_channel};

/// No timer fires during a run.
const TIMEOUT: Duration = Duration::from_secs(3_600);

/// Proposes a digest without a block, and accepts every proposal. No view is nullified, so a view
/// is a height.
#[derive(Clone)]
struct Application<S> {
    progress: Arc<Progress>,
    finalized_view: Arc<AtomicU64>,
    /// Keeps the subscriptions open.
    blocked_peers: Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>,
    scheme: PhantomData<S>,
}

pub fn start_validators<S: Scheme<Digest, PublicKey = PublicKey>>(
    context: &runtime::Context,
    progress: &Arc<Progress>,
    fixture: Fixture<S>,
    term_length: NonZeroU32,
) {
    let [mut votes, mut certificates, mut requests] = [(); 3]
        .map(|()| create_channel(&fixture.participants, progress.traffic.clone()).into_iter());
    let mut elector = RoundRobin::<Sha256>::default();
    if term_length.get() > 1 {
        elector = elector.with_term(TermLength::new(term_length), 3 * TIMEOUT, ViewDelta::new(0));
    }
    for (index, scheme) in fixture.schemes.into_iter().enumerate() {
        let application = Application {
            progress: progress.clone(),
            finalized_view: Arc::default(),
            blocked_peers: Arc::default(),
            scheme: PhantomData,
        };
        let config = Config {
            scheme,
            elector: elector.clone(),
            blocker: application.clone(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            track_historical_votes: false,
            strategy: Sequential,
            partition: format!("validator-{index}"),
            mailbox_size: NZUsize!(1_024),
            epoch: Epoch::new(1),
            floor: Floor::Genesis(Digest([0; 32])),
            replay_buffer: NZUsize!(64 << 10),
            write_buffer: NZUsize!(64 << 10),
            page_cache: CacheRef::new(NZU16!(4_084), NZUsize!(16)),
            leader_timeout: TIMEOUT,
            certification_timeout: 2 * TIMEOUT,
            timeout_retry: TIMEOUT,
            view_retention: ViewDelta::new(2),
            skip: SkipPolicy::Disabled,
            fetch_timeout: NZDuration!(TIMEOUT),
            fetch_retry_delay: Duration::from_secs(1),
            forward: ForwardPolicy::Disabled,
        };
        let [votes, certificates, requests] = [&mut votes, &mut certificates, &mut requests]
            .map(|ends| ends.next().expect("each participant has a scheme"));
        let engine_context = context.child("engine").with_attribute("validator", index);
        Engine::new(engine_context, config).start(votes, certificates, requests);
    }
}

impl<S: Clone + Send + 'static> Automaton for Application<S> {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (progress, view) = (self.progress.clone(), context.view().get());
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            progress.wait_for_height_limit(view).await;
            let mut digest = Digest([0; 32]);
            digest.0[..8].copy_from_slice(&view.to_le_bytes());
            _ = sender.send(digest);
        });
        receiver
    }

    async fn verify(&mut self, _: Self::Context, _: Digest) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        _ = sender.send(true);
        receiver
    }
}

impl<S: Clone + Send + 'static> CertifiableAutomaton for Application<S> {}

impl<S: Clone + Send + 'static> Relay for Application<S> {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl<S: Scheme<Digest>> Reporter for Application<S> {
    type Activity = Activity<S, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Finalization(finalization) => {
                let view = finalization.view().get();
                if self.finalized_view.fetch_max(view, Ordering::Relaxed) < view {
                    self.progress.record_finalization(view);
                }
            }
            Activity::Nullification(nullification) => {
                panic!("view {} is nullified in a run without faults", nullification.view())
            }
            _ => {}
        }
        Feedback::Ok
    }
}

impl<S: Clone + Send + 'static> Blocker for Application<S> {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        panic!("peer {peer} is blocked in a run without faults")
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NZUsize!(1));
        self.blocked_peers.lock().expect("a panic aborts the process").push(sender);
        receiver
    }
}
