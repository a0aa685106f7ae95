import type { MessageBody } from "./views.js";

export type Message = Exclude<
  ReturnType<typeof MessageBody>,
  { type: "subscribed" | "unsubscribed" | "error" }
> & { cursor: string | null };

/** With this many unread messages, it leaves the topic, and resumes once they are read. */
const MAX_QUEUED_MESSAGE_COUNT = 10_000;

/** The messages of one topic, for one `for await` loop. Leaving that loop closes it. */
export class Subscription implements AsyncIterable<Message> {
  /** Whether a gateway delivers the topic now. While it is false, your copy may be out of date. */
  isLive = false;
  #queue: Message[] = [];
  #end?: { error?: Error };
  #wakeReader = () => {};
  #detach?: () => void;

  /** @internal `attach` adds it to a connection, and returns the function that removes it. */
  constructor(
    readonly topic: string,
    /** @internal That of the last message that has arrived. */
    public receivedCursor: string | undefined,
    private readonly attach: (subscription: Subscription) => () => void,
    /** @internal Called with the error that ends it, or else at each confirmation. */
    readonly onChange: (error?: Error) => void,
    private readonly signal?: AbortSignal,
  ) {
    this.#detach = attach(this);
    signal?.addEventListener("abort", this.close);
  }

  /** Ends the loop without an error, and discards the unread messages. */
  readonly close = () => {
    this.#queue = [];
    this.end();
  };

  /** @internal */
  end(error?: Error) {
    this.#end ??= { error };
    this.signal?.removeEventListener("abort", this.close);
    this.#leaveTopic();
    this.#wakeReader();
    this.onChange(error ?? (this.signal?.reason as Error | undefined));
  }

  /** @internal */
  addMessage(message: Message) {
    this.receivedCursor = message.cursor ?? this.receivedCursor;
    if (this.#queue.push(message) >= MAX_QUEUED_MESSAGE_COUNT) this.#leaveTopic();
    this.#wakeReader();
  }

  async *[Symbol.asyncIterator]() {
    try {
      for (;;) {
        for (let message; (message = this.#queue.shift());) yield message;
        if (this.#end?.error) throw this.#end.error;
        if (this.#end) return;
        this.#detach ??= this.attach(this);
        await new Promise<void>((resolve) => (this.#wakeReader = resolve));
      }
    } finally {
      this.close();
    }
  }

  #leaveTopic() {
    this.isLive = false;
    this.#detach?.();
    this.#detach = undefined;
  }
}
