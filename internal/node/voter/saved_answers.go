package voter

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// AnswerStore keeps the answers whose votes are not ordered, so that the next process votes on them instead of asking the model again.
type AnswerStore interface {
	// SaveAnswers durably stores added. It may delete the answers on all subjects but keptSubjects.
	SaveAnswers(added map[claim.Digest][]byte, keptSubjects []claim.Digest) error
	// LoadAnswer returns nil if there is none. It may be concurrent with SaveAnswers.
	LoadAnswer(subject claim.Digest) ([]byte, error)
}

// answer is a finished ballot. It is immutable.
type answer struct {
	attempt *Attempt
	// vote lacks the locator of reply, which is the model's raw text.
	vote  *wire.Vote
	reply *spooledReply
}

// newAnswerCipher derives the key from the claim's text. An erasure of the claim thus also ends its saved answers, wherever they are.
func newAnswerCipher(attempt *Attempt) cipher.AEAD {
	key := sha256.Sum256(append([]byte("quorate saved answer\x00"), attempt.Claim.Encode()...))
	// Neither call fails with a key of this size.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// sealAnswer returns what openAnswer takes. An unreadable reply, or a vote that cannot be encoded, gives an answer that does not open.
func (a *answer) sealAnswer() []byte {
	text, err := a.reply.readText()
	if err != nil {
		return nil
	}
	content, err := proto.MarshalOptions{}.MarshalAppend(protowire.AppendBytes(nil, text), a.vote)
	if err != nil {
		return nil
	}
	return newAnswerCipher(a.attempt).Seal(nil, nil, content, a.attempt.Subject[:])
}

func (v *Voter) openAnswer(attempt *Attempt, sealed []byte) (*answer, error) {
	content, err := newAnswerCipher(attempt).Open(nil, nil, sealed, attempt.Subject[:])
	if err != nil {
		return nil, err
	}
	reply, byteCount := protowire.ConsumeBytes(content)
	if byteCount < 0 {
		return nil, protowire.ParseError(byteCount)
	}
	vote := &wire.Vote{}
	if err := proto.Unmarshal(content[byteCount:], vote); err != nil {
		return nil, err
	}
	return &answer{attempt: attempt, vote: vote, reply: newSpooledReply(v.spool.NewBuffer(), reply)}, nil
}

// loadAnswer returns nil unless a readable answer on attempt is saved. The ballot then has lost its sample, if it ever had one.
func (v *Voter) loadAnswer(attempt *Attempt) (saved *answer) {
	if v.config.Answers == nil {
		return nil
	}
	sealed, err := v.config.Answers.LoadAnswer(attempt.Subject)
	if err == nil && sealed != nil {
		saved, err = v.openAnswer(attempt, sealed)
	}
	if err != nil {
		v.monitor.failureLog.Do(func() {
			v.monitor.logger.Warn("a saved answer is unreadable, so its ballot cannot approve", "error", err)
		})
		return nil
	}
	return saved
}
