//! Merges the replies that the state machine emits together into one message for each link.

use frostproof_protocol::{
    PublicKey,
    wire::{MAX_BATCH_REPLY_COUNT, RoundReply, SignerToCoordinator},
};

#[derive(Default)]
pub(super) struct ReplyBuffer {
    /// In order. A peer's further replies join its last message.
    messages: Vec<(PublicKey, SignerToCoordinator)>,
}

impl ReplyBuffer {
    pub fn push_message(&mut self, peer: PublicKey, message: SignerToCoordinator) {
        let SignerToCoordinator::Reply {
            round_counter,
            outcome,
            replacement,
        } = message
        else {
            return self.messages.push((peer, message));
        };
        let reply = RoundReply {
            round_counter,
            outcome,
            replacement,
        };
        match self.messages.iter_mut().rfind(|(other, _)| *other == peer) {
            Some((_, SignerToCoordinator::Replies(replies)))
                if replies.len() < MAX_BATCH_REPLY_COUNT =>
            {
                replies.push(reply);
            }
            _ => (self.messages).push((peer, SignerToCoordinator::Replies(vec![reply]))),
        }
    }

    pub fn drain_messages(&mut self) -> impl Iterator<Item = (PublicKey, SignerToCoordinator)> {
        self.messages.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::wire::{DeclineReason, RoundOutcome};

    use super::*;

    #[test]
    fn merges_the_replies_of_each_peer_up_to_the_limit_and_keeps_their_order() {
        let mut buffer = ReplyBuffer::default();
        let [first, second] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let create_reply = |round_counter| RoundReply {
            round_counter,
            outcome: RoundOutcome::Decline(DeclineReason::NotReady),
            replacement: None,
        };
        let create_replies = |counters: std::ops::Range<u64>| {
            SignerToCoordinator::Replies(counters.map(create_reply).collect())
        };
        let pong = SignerToCoordinator::Pong { token: 0 };
        for counter in 0..300 {
            buffer.push_message(first, create_reply(counter).into());
            if counter == 100 {
                buffer.push_message(second, pong.clone());
            }
            buffer.push_message(second, create_reply(counter).into());
        }
        let expected = [
            (first, create_replies(0..256)),
            (second, create_replies(0..100)),
            (second, pong),
            (second, create_replies(100..300)),
            (first, create_replies(256..300)),
        ];
        assert_eq!(Vec::from_iter(buffer.drain_messages()), expected);
    }
}
