package api

import (
	"net/http"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
)

// Header values, shared between responses to save an allocation each. They must not be modified.
var (
	jsonContentType    = []string{"application/json"}
	problemContentType = []string{"application/problem+json"}
)

// writeThreshold is the amount of encoded records at which a long response is written out.
const writeThreshold = 64 << 10

// bufferPool holds *[]byte for encoding records.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if *buffer = (*buffer)[:0]; cap(*buffer) <= 4*writeThreshold {
		bufferPool.Put(buffer)
	}
}

// writeBody writes a complete response. It ignores a write error, which means that the client has left.
func writeBody(response http.ResponseWriter, status int, contentType []string, body []byte) {
	header := response.Header()
	header["Content-Type"], header["Content-Length"] = contentType, []string{strconv.Itoa(len(body))}
	response.WriteHeader(status)
	_, _ = response.Write(body)
}

// writeJSON answers 200. Error texts from peers and the operating system need not be UTF-8.
func writeJSON(response http.ResponseWriter, value any) error {
	body, err := jsonline.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err == nil {
		writeBody(response, http.StatusOK, jsonContentType, body)
	}
	return err
}

// streamJSON is writeJSON in bounded memory, without a Content-Length. After an error the body is not valid JSON.
func streamJSON(response http.ResponseWriter, value any) {
	response.Header()["Content-Type"] = jsonContentType
	_ = jsonline.MarshalWrite(response, value, jsontext.AllowInvalidUTF8(true)) // The client has left.
}

func writeRecord(response http.ResponseWriter, status int, record *evidence.Record) {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	*buffer = append(record.AppendJSONMembers(append(*buffer, '{')), "}\n"...)
	writeBody(response, status, jsonContentType, *buffer)
}

// writeRecordList writes {"bulletins":[...]} with trailingMembers before the closing brace, in bounded memory.
func writeRecordList(response http.ResponseWriter, status, count int, getRecord func(index int) *evidence.Record, trailingMembers string) {
	response.Header()["Content-Type"] = jsonContentType
	isChunked := false
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	*buffer = append(*buffer, `{"bulletins":[`...)
	for index := range count {
		if index > 0 {
			*buffer = append(*buffer, ',')
		}
		if *buffer = append(getRecord(index).AppendJSONMembers(append(*buffer, '{')), '}'); len(*buffer) >= writeThreshold {
			if !isChunked {
				response.WriteHeader(status)
				isChunked = true
			}
			if _, err := response.Write(*buffer); err != nil {
				return
			}
			*buffer = (*buffer)[:0]
		}
	}
	*buffer = append(append(append(*buffer, ']'), trailingMembers...), "}\n"...)
	if !isChunked {
		writeBody(response, status, jsonContentType, *buffer)
		return
	}
	_, _ = response.Write(*buffer)
}
