package model_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	finishEvent = `data: {"choices":[{"delta":{},"finish_reason":"stop"}],"usage":null}` + "\n\n"
	usageEvent  = `data: {"choices":[],"usage":{"prompt_tokens":900,"completion_tokens":60}}` + "\n\n"
	doneEvent   = "data: [DONE]\n\n"
)

// buildEvents returns one event for each word of content.
func buildEvents(content string) string {
	var events strings.Builder
	for word := range strings.SplitAfterSeq(content, " ") {
		fmt.Fprintf(&events, `data: {"choices":[{"index":0,"delta":{"content":%q},"finish_reason":null}]}`+"\n\n", word)
	}
	return events.String()
}

var approvalStream = buildEvents(approval) + finishEvent + usageEvent + doneEvent

func TestStreamedReplyIsJoined(t *testing.T) {
	good := response{body: approvalStream}
	for name, responses := range map[string][]response{
		"plain":            {good},
		"comments":         {{body: "\n: working\n\nevent: chunk\n" + approvalStream}},
		"keep-alives":      {{body: " \ndata: {}\n\ndata:\n\nevent: Keep-Alive\n\n" + `data: {"type":"ping"}` + "\n\n" + `data: {"object":"chat.completion.chunk"}` + "\n\n" + approvalStream}},
		"named events":     {{body: strings.ReplaceAll(approvalStream, "data: ", "event: chunk\ndata: ")}},
		"zero usage":       {{body: strings.Replace(approvalStream, doneEvent, `data: {"usage":{"prompt_tokens":0}}`+"\n\n"+doneEvent, 1)}},
		"CRLF, no space":   {{body: strings.NewReplacer("\n", "\r\n", "data: ", "data:").Replace(approvalStream)}},
		"CR":               {{body: strings.ReplaceAll(approvalStream, "\n", "\r")}},
		"byte-order mark":  {{body: "\ufeff" + approvalStream}},
		"multi-line CRLF":  {{body: strings.NewReplacer("\n", "\r\n", `"choices":`, "\"choices\":\r\ndata\r\ndata: ").Replace(approvalStream)}},
		"multi-line data":  {{body: strings.ReplaceAll(approvalStream, `"choices":`, "\"choices\":\ndata: ")}},
		"no terminator":    {{body: strings.TrimSuffix(approvalStream, "\n\n"+doneEvent)}},
		"reasoning":        {{body: `data: {"choices":[{"delta":{"content":null,"reasoning_content":"{"}}]}` + "\n\n" + approvalStream}},
		"stream ignored":   {{body: "\n " + buildReply(approval).body}},
		"interrupted":      {{body: buildEvents(denial)}, good},
		"error event":      {{body: buildEvents(denial) + `data: {"error":{"code":502}}` + "\n\n" + doneEvent}, good},
		"malformed event":  {{body: "data: {\n\n" + buildEvents(denial) + finishEvent + doneEvent}, good},
		"only keep-alives": {{body: ": working\n\n" + doneEvent}, good},
		"HTML error":       {{status: http.StatusBadGateway, body: "<html>"}, good},
	} {
		result := evaluateClaim(t, addSetting(`"stream": true`), "Dent.", serveInOrder(responses...))
		require.NoError(t, result.Cause, name)
		require.Equal(t, approval, string(result.Reply), name)
		require.Equal(t, 60, result.completionTokenCount, name)
	}
}

func TestFailedStreamIsRetried(t *testing.T) {
	draft := buildEvents(approval)
	for name, events := range map[string]string{
		"no finish_reason":           draft,
		"error field":                draft + `error: {"code":500}` + "\n\n" + finishEvent,
		"error event":                draft + "event: error\ndata: {}\n\n" + finishEvent,
		"empty error event":          draft + finishEvent + "event: error\n\n",
		"plain-text error":           draft + "event: server_error\ndata: upstream failed\n\n" + finishEvent,
		"unknown event":              draft + "event: timeout\ndata: upstream failed\n\n" + finishEvent,
		"unknown empty event":        draft + "event: aborted\n\n" + finishEvent,
		"unknown last event":         draft + finishEvent + "event: aborted\n",
		"unknown object":             draft + `data: {"object":"error","message":"failed","code":500}` + "\n\n" + finishEvent,
		"error without a field":      draft + `{"error":{"message":"failed"}}` + "\n" + finishEvent,
		"error object with choices":  draft + `data: {"object":"error","choices":[]}` + "\n\n" + finishEvent,
		"error with zero usage":      draft + `data: {"message":"failed","usage":{}}` + "\n\n" + finishEvent,
		"last error with zero usage": draft + finishEvent + `data: {"message":"failed","usage":{}}` + "\n\n",
		"error with token counts":    draft + `data: {"detail":"failed","usage":{"prompt_tokens":9}}` + "\n\n" + finishEvent,
		"unknown last object":        draft + finishEvent + `data: {"message":"failed","usage":null}` + "\n\n",
		"text after stop":            finishEvent + draft,
		"abort after stop":           draft + finishEvent + strings.Replace(finishEvent, "stop", "abort", 1),
		"stop after error":           draft + strings.Replace(finishEvent, "stop", "error", 1) + finishEvent,
		"error in a chunk":           draft + `data: {"error":{"code":"server_error"},"choices":[{"delta":{"content":""},"finish_reason":"error"}]}` + "\n\n",
	} {
		result := evaluateClaim(t, addSetting(`"stream": true`), "Dent.", serveInOrder(response{body: events + doneEvent}, buildReply(denial)))
		assert.Equal(t, claim.Deny, result.Form.Verdict, name)
	}
}

func TestSurrogatePairMaySpanChunks(t *testing.T) {
	events := strings.Replace(approvalStream, "Covered.", `\ud83d"}}]}`+"\n\n"+`data: {"choices":[{"delta":{"content":"\ude97`, 1)
	result := evaluateClaim(t, addSetting(`"stream": true`), "Dent.", serveInOrder(response{body: events}))
	require.Equal(t, strings.Replace(approval, "Covered.", "\U0001F697", 1), string(result.Reply))
}

func TestTagsAroundEveryChunkOfReasoningAreJoined(t *testing.T) {
	const chunkCount = 12_000 // With their tags, they exceed claim.MaxReplyBytes.
	events := strings.Repeat(buildEvents("<reasoning>step,</reasoning>"), chunkCount) + approvalStream
	result := evaluateClaim(t, addSetting(`"stream": true`), "Dent.", serveInOrder(response{body: events}))
	require.Equal(t, claim.Approve, result.Form.Verdict, result.Cause)
	require.Equal(t, "<reasoning>"+strings.Repeat("step,", chunkCount)+"</reasoning>"+approval, string(result.Reply))
}

func TestUnusableStreamAbstains(t *testing.T) {
	for body, expected := range map[string]error{
		buildEvents(approval) + finishEvent + strings.Replace(finishEvent, "stop", "length", 1): model.ErrIncomplete,
		strings.Replace(approvalStream, `"stop"`, `"length"`, 1):                                model.ErrIncomplete,
		strings.Replace(approvalStream, `"index":0`, `"index":1`, 1):                            model.ErrMultipleChoices,
		strings.Replace(approvalStream, `"content"`, `"refusal"`, 1):                            model.ErrRefused,
		strings.Replace(approvalStream, `{`, `{"system_fingerprint":"quorate-simulator",`, 1):   model.ErrSimulator,
		buildEvents(strings.Repeat(strings.Repeat("x", claim.MaxReplyBytes/2)+" ", 2)):          claim.ErrReplyTooLarge,
		`data: {"choices":[{}` + strings.Repeat(",{}", 5000) + "]}\n\n" + approvalStream:        model.ErrInvalidResponse,
		"data: " + strings.Repeat("x", 17*claim.MaxReplyBytes):                                  model.ErrInvalidResponse,
		strings.Repeat("data: "+strings.Repeat("x", claim.MaxReplyBytes)+"\n", 17) + doneEvent:  model.ErrInvalidResponse,
	} {
		require.ErrorIs(t, evaluateClaim(t, addSetting(`"stream": true`), "Dent.", serveInOrder(response{body: body})).Cause, expected)
	}
}

func TestLogNamesTheSettingThatAvoidsARefusal(t *testing.T) {
	for _, test := range []struct{ acceptedPattern, refusal, initialSetting, expectedLog, setting string }{
		{`"stream":true,"stream_options":\{"include_usage":true\}`, `{"message":"Streaming is required."}`, `"stream": false`, "other value of stream", `"stream": true`},
		{`"stream":true\}`, `"Unknown field stream_options"`, `"stream": true`, "try extra_body.stream_options null", `"stream": true, "extra_body": {"stream_options": null}`},
		{`"role":"developer"`, `{"param":"messages[0].role"}`, `"stream": false`, "param=messages[0].role", `"system_role": "developer"`},
		{`adjuster(?:[^"]|\\")*Dent\.\\"(?: |\\t)*\}","role":"user"\}\]`, `{"message":"System role not supported"}`, `"stream": false`, "try system_role developer or user", `"system_role": "user"`},
	} {
		endpoint := func(_ *http.Request, body string) response {
			if regexp.MustCompile(test.acceptedPattern).MatchString(body) {
				return buildReply(approval)
			}
			return response{status: http.StatusBadRequest, body: `{"error":` + test.refusal + `}`}
		}
		log := evaluateClaim(t, addSetting(test.initialSetting), "Dent.", endpoint).Cause.Error()
		require.Contains(t, log, test.expectedLog)
		require.NotContains(t, log, "response_format")
		require.Equal(t, claim.Approve, evaluateClaim(t, addSetting(test.setting), "Dent.", endpoint).Form.Verdict, test.setting)
	}
}

func TestRepeatedCallsMissAResponseCache(t *testing.T) {
	var userMessages []string
	source := openModel(t, defaultSettings, func(_ *http.Request, body string) response {
		userMessage := decodeMessages(body)[1]["content"]
		require.NotContains(t, userMessages, userMessage)
		userMessages = append(userMessages, userMessage)
		return buildReply(approval)
	})
	subject := buildClaim("Dent.")
	for index, call := range []model.Call{{Claim: subject}, {Claim: subject}, {Claim: subject}} {
		call.Policy = checker.GetDefaultPolicy()
		_, err := source.Ask(t.Context(), call)
		require.NoError(t, err)
		received, err := claim.Parse([]byte(userMessages[index]))
		require.NoError(t, err)
		require.Equal(t, call.Claim, received)
	}
}

func TestBlankReplyIsRetriedPastAResponseCache(t *testing.T) {
	var firstBody atomic.Pointer[string]
	result := evaluateClaim(t, defaultSettings, "Dent.", func(_ *http.Request, body string) response {
		if firstBody.CompareAndSwap(nil, &body); *firstBody.Load() == body {
			return buildReply("    ")
		}
		return buildReply(approval)
	})
	require.Equal(t, claim.Approve, result.Form.Verdict)
}

// droppableConnection discards its writes once isDropped returns true.
type droppableConnection struct {
	net.Conn
	isDropped func() bool
}

func (c droppableConnection) Write(data []byte) (int, error) {
	if c.isDropped() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// runWithSilentConnections calls test just after the network has dropped five idle connections. New ones work.
func runWithSilentConnections(t *testing.T, isHTTP2 bool, test func(t *testing.T, askModel func() error)) {
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetHTTP1(!isHTTP2)
		protocols.SetUnencryptedHTTP2(isHTTP2)
		listener := bufconn.Listen(1 << 16)
		server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			time.Sleep(time.Second)
			fmt.Fprint(writer, buildReply(approval).body)
		})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()

		var dropCount atomic.Int32
		source := openSettings(t, strings.Replace(addSetting(`"allow_plain_http": true`), "https", "http", 1))
		transport := model.GetTransport(source)
		transport.Protocols, transport.Proxy = &protocols, nil
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			initialCount := dropCount.Load()
			return droppableConnection{connection, func() bool { return dropCount.Load() > initialCount }}, err
		}
		askModel := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := source.Ask(ctx, model.Call{Claim: buildClaim("Dent."), Policy: checker.GetDefaultPolicy()})
			return err
		}
		var calls sync.WaitGroup
		for range 5 {
			calls.Go(func() { assert.NoError(t, askModel()) })
		}
		calls.Wait()

		dropCount.Add(1)
		test(t, askModel)
	})
}

func TestSilentConnectionsAreReplacedAfterOneCall(t *testing.T) {
	for isHTTP2, maxDuration := range map[bool]time.Duration{true: 10 * time.Second, false: 20 * time.Second} {
		runWithSilentConnections(t, isHTTP2, func(t *testing.T, askModel func() error) {
			dropTime := time.Now()
			require.Error(t, askModel())
			require.LessOrEqual(t, time.Since(dropTime), maxDuration)
			synctest.Wait()
			require.NoError(t, askModel(), "HTTP/2 %t", isHTTP2)
		})
	}
}
